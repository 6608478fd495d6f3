import assert from "node:assert/strict";
import fs from "node:fs";
import { describe, test } from "node:test";

import { openApp, openPage, openUnlockedApp, startApp } from "./browser.js";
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
  const page = await openApp(t, directory);
  await page.getByRole("button", { name: "Restore a backup" }).click();
  await page.getByLabel("Passphrase of the backup").fill(PASSPHRASE);
  await page.getByLabel("Backup file").setInputFiles(NETWORK_FILE);
  await page.clickButton("Restore");
  await page.waitForText("This file could not be restored.");
  await page.getByLabel("Backup file").setInputFiles(path);
  await page.clickButton("Restore");
  await page.waitForText("What happened to your old device?");
  return { page, directory };
}

describe("recovery", { concurrency: true }, () => {
  test("a backup and the code lock out a seized device, and its contact is warned", async (t) => {
    const [{ alice, bob }, mallory] = await Promise.all([createContacts(), createUser()]);
    await alice.run("contact", "add", "Mallory", mallory.link);
    await alice.run("send", "Bob", "before the seizure");
    const seizedApp = await startApp(t, alice.directory);
    const [seized, bobPage] = await Promise.all([openPage(t, seizedApp.url), openUnlockedApp(t, bob.directory)]);
    await seized.unlockApp();
    await seized.clickButton("Settings");
    await seized.clickButton("Back up");
    await seized.getByLabel("Passphrase", { exact: true }).fill(PASSPHRASE);
    const [download] = await Promise.all([seized.waitForEvent("download"), seized.clickButton("Save backup")]);
    await seized.clickButton("Lock");

    const { page, directory } = await restoreBackup(t, await download.path());
    await page.checkScreen("restored");
    await page.getByRole("button", { name: "It was lost" }).click();
    await page.getByLabel("Recovery code").fill(bob.recoveryCode);
    await page.getByLabel("Mallory").uncheck();
    await page.checkScreen("recover");
    await page.clickButton("Lock out the device");
    await page.waitForText("does not belong to this identity");
    await page.getByLabel("Recovery code").fill(alice.recoveryCode);
    await page.clickButton("Lock out the device");
    await page.getByText("The other device is locked out").waitFor(RECOVERY_TIMEOUT);
    await page.checkScreen("recovered");
    await page.clickButton("Done");
    await page.findRow("Bob").click();
    await page.findMessage("before the seizure").waitFor();
    assert.ok((await runCommand(directory, ["contact", "list"])).find(({ name }) => name === "Mallory").is_blocked);

    await bobPage.findRow("Alice").click();
    await bobPage.waitForText("Alice has moved to a new device");
    await bobPage.checkScreen("contact recovered");
    await bobPage.sendText("to the new device");
    await page.findMessage("to the new device").waitFor();

    await seized.unlockApp();
    await seized.findRow("Bob").click();
    await seized.sendText("from the thief");
    await seized.waitForText("This device is locked out");
    await bobPage.findRow("Revoked device of Alice").click();
    await bobPage.findMessage("from the thief").getByText("A thief may have written this").waitFor();
    await bobPage.checkScreen("revoked sender");
  });

  test("the code alone locks out a device, and a contact's message waits for the new link", async (t) => {
    const { alice, bob } = await createContacts();
    const [page, bobPage] = await Promise.all([openApp(t), openUnlockedApp(t, bob.directory)]);
    await page.getByRole("button", { name: "Recover without a backup" }).click();
    await page.getByLabel("Recovery code").fill(alice.recoveryCode);
    await page.getByLabel("Network file").setInputFiles(NETWORK_FILE);
    await page.getByLabel("Voucher").fill(readVoucher());
    await page.clickButton("Continue");
    await page.getByLabel("New passphrase").fill(PASSPHRASE);
    await page.getByLabel("Repeat the passphrase").fill(PASSPHRASE);
    await page.clickButton("Continue");
    const link = await page.locator(".link-text").textContent(RECOVERY_TIMEOUT);
    await page.clickButton("Done");

    // A new connection confirms the revocation log at once, and an open one only within 90 s.
    await bobPage.clickButton("Lock");
    await bobPage.unlockApp();
    await bobPage.findRow("Alice").click();
    await bobPage.waitForText("The device of Alice is revoked");
    await bobPage.sendText("held message");
    await bobPage.findMessage("held message").getByRole("img", { name: "Waiting to be sent" }).waitFor();
    await bobPage.checkScreen("contact revoked");
    await bobPage.clickButton("Enter new link");
    await bobPage.getByLabel("Their link").fill(link);
    await bobPage.clickButton("Save");
    await page.findRow("Unknown").getByText("held message").waitFor();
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
    await page.clickButton("Continue");
    await page.findRow("Bob").click();
    await page.waitForText("A message did not arrive");
    await page.reload();
    await page.findRow("Bob").getByRole("img", { name: "Needs your attention" }).click();
    await page.clickButton("Dismiss");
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
    await page.findRow("Bob").click();
    await page.clickButton("Verify");
    await page.clickButton("They match");
    await page.clickButton("Done");
    await bob.run("mailbox", "create", "other");
    await bob.run("mailbox", "move", "Alice", "other");
    await page.waitForText("The keys of Bob have changed");
    await page.waitForText("Not verified");
    await page.checkScreen("changed key");
    await page.clickButton("Verify");
    await page.clickButton("They match");
    await page.getByText("The keys of Bob have changed").waitFor({ state: "detached" });
  });
});
