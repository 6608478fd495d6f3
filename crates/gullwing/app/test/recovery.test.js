import assert from "node:assert/strict";
import fs from "node:fs";
import { describe, test } from "node:test";

import {
  checkScreen,
  clickButton,
  findMessage,
  findRow,
  openPage,
  openUnlockedApp,
  sendText,
  startApp,
  unlockApp,
  waitForText,
} from "./browser.js";
import {
  createContacts,
  createDirectory,
  createUser,
  NETWORK_FILE,
  PASSPHRASE,
  readVoucher,
  runCommand,
} from "./programs.js";

/** The validators certify a revocation with their next directory. */
const RECOVERY_TIMEOUT = { timeout: 150_000 };

async function restoreBackup(t, path) {
  const directory = createDirectory();
  const page = await openPage(t, (await startApp(t, directory)).url);
  await page.getByRole("button", { name: "Restore a backup" }).click();
  await page.getByLabel("Passphrase of the backup").fill(PASSPHRASE);
  await page.getByLabel("Backup file").setInputFiles(NETWORK_FILE);
  await clickButton(page, "Restore");
  await waitForText(page, "This file could not be restored.");
  await page.getByLabel("Backup file").setInputFiles(path);
  await clickButton(page, "Restore");
  await waitForText(page, "What happened to your old device?");
  return { page, directory };
}

describe("recovery", { concurrency: true }, () => {
  test("a backup and the code lock out a seized device, and its contact is warned", async (t) => {
    const [{ alice, bob }, mallory] = await Promise.all([createContacts(), createUser()]);
    await alice.run("contact", "add", "Mallory", mallory.link);
    await alice.run("send", "Bob", "before the seizure");
    const seizedApp = await startApp(t, alice.directory);
    const [seized, bobPage] = await Promise.all([openPage(t, seizedApp.url), openUnlockedApp(t, bob.directory)]);
    await unlockApp(seized);
    await clickButton(seized, "Settings");
    await clickButton(seized, "Back up");
    await seized.getByLabel("Passphrase", { exact: true }).fill(PASSPHRASE);
    const [download] = await Promise.all([seized.waitForEvent("download"), clickButton(seized, "Save backup")]);
    await clickButton(seized, "Lock");

    const { page, directory } = await restoreBackup(t, await download.path());
    await checkScreen(page, "restored");
    await page.getByRole("button", { name: "It was lost" }).click();
    await page.getByLabel("Recovery code").fill(bob.recoveryCode);
    await page.getByLabel("Mallory").uncheck();
    await checkScreen(page, "recover");
    await clickButton(page, "Lock out the device");
    await waitForText(page, "does not belong to this identity");
    await clickButton(page, "Back");
    await page.getByLabel("Recovery code").fill(alice.recoveryCode);
    await clickButton(page, "Lock out the device");
    await page.getByText("The other device is locked out").waitFor(RECOVERY_TIMEOUT);
    await checkScreen(page, "recovered");
    await clickButton(page, "Done");
    await findRow(page, "Bob").click();
    await findMessage(page, "before the seizure").waitFor();
    assert.ok((await runCommand(directory, ["contact", "list"])).find(({ name }) => name === "Mallory").is_blocked);

    await findRow(bobPage, "Alice").click();
    await waitForText(bobPage, "Alice has moved to a new device");
    await checkScreen(bobPage, "contact recovered");
    await sendText(bobPage, "to the new device");
    await findMessage(page, "to the new device").waitFor();

    await unlockApp(seized);
    await findRow(seized, "Bob").click();
    await sendText(seized, "from the thief");
    await waitForText(seized, "This device is locked out");
    await findRow(bobPage, "Revoked device of Alice").click();
    await findMessage(bobPage, "from the thief").getByText("A thief may have written this").waitFor();
    await checkScreen(bobPage, "revoked sender");
  });

  test("the code alone locks out a device, and a contact's message waits for the new link", async (t) => {
    const { alice, bob } = await createContacts();
    const [page, bobPage] = await Promise.all([
      openPage(t, (await startApp(t, createDirectory())).url),
      openUnlockedApp(t, bob.directory),
    ]);
    await page.getByRole("button", { name: "Recover without a backup" }).click();
    await page.getByLabel("Recovery code").fill(alice.recoveryCode);
    await page.getByLabel("Network file").setInputFiles(NETWORK_FILE);
    await page.getByLabel("Voucher").fill(readVoucher());
    await clickButton(page, "Continue");
    await page.getByLabel("New passphrase").fill(PASSPHRASE);
    await page.getByLabel("Repeat the passphrase").fill(PASSPHRASE);
    await clickButton(page, "Continue");
    const link = await page.locator(".link-text").textContent(RECOVERY_TIMEOUT);
    await clickButton(page, "Done");

    // A new connection confirms the revocation log at once, and an open one only within 90 s.
    await clickButton(bobPage, "Lock");
    await unlockApp(bobPage);
    await findRow(bobPage, "Alice").click();
    await waitForText(bobPage, "The device of Alice is revoked");
    await sendText(bobPage, "held message");
    await findMessage(bobPage, "held message").getByRole("img", { name: "Waiting to be sent" }).waitFor();
    await checkScreen(bobPage, "contact revoked");
    await clickButton(bobPage, "Enter new link");
    await bobPage.getByLabel("Their link").fill(link);
    await clickButton(bobPage, "Save");
    await findRow(page, "Unknown").getByText("held message").waitFor();
  });

  test("a restored device reports the message that the original took", async (t) => {
    const { alice, bob } = await createContacts();
    const backupPath = `${createDirectory()}/backup`;
    await alice.run("backup", backupPath);
    await bob.run("send", "Alice", "taken by the original");
    await alice.run("receive");
    fs.rmSync(alice.directory, { recursive: true });
    await bob.run("send", "Alice", "after the gap");

    const { page } = await restoreBackup(t, backupPath);
    await page.getByRole("button", { name: "It is safe" }).click();
    await clickButton(page, "Continue");
    await findRow(page, "Bob").click();
    await waitForText(page, "A message did not arrive");
    await page.reload();
    await findRow(page, "Bob").getByRole("img", { name: "Needs your attention" }).click();
    await clickButton(page, "Dismiss");
    await page.getByText("A message did not arrive").waitFor({ state: "detached" });
  });

  test("a backup without contacts offers the lockout too", async (t) => {
    const [user, backupPath] = [await createUser(), `${createDirectory()}/backup`];
    await user.run("backup", backupPath);
    const { page } = await restoreBackup(t, backupPath);
    await page.getByRole("button", { name: "It was lost" }).waitFor();
  });

  test("a changed key ends the verification", async (t) => {
    const { alice, bob } = await createContacts();
    const page = await openUnlockedApp(t, alice.directory);
    await findRow(page, "Bob").click();
    await clickButton(page, "Verify");
    await clickButton(page, "They match");
    await clickButton(page, "Done");
    await bob.run("mailbox", "create", "other");
    await bob.run("mailbox", "move", "Alice", "other");
    await waitForText(page, "The keys of Bob have changed");
    await waitForText(page, "Not verified");
    await checkScreen(page, "changed key");
    await clickButton(page, "Verify");
    await clickButton(page, "They match");
    await page.getByText("The keys of Bob have changed").waitFor({ state: "detached" });
  });
});
