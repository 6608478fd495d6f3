// The screens of a lockout and of a setup claim only what has happened, and continue after a reload.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { describe, test } from "node:test";
import { promisify } from "node:util";

import { openApp, openUnlockedApp, waitUntil } from "./browser.js";
import {
  createContacts,
  createDirectory,
  createUser,
  createVoucher,
  NETWORK_FILE,
  PASSPHRASE,
  readVoucher,
  runCommand,
} from "./programs.js";
import { startProxy } from "./proxy.js";

/** The validators certify a revocation with their next directory, and a contact learns of it within 2 minutes. */
const RECOVERY_TIMEOUT = { timeout: 180_000 };

async function enterPassphrase(page) {
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await page.getByLabel("Repeat the passphrase").fill(PASSPHRASE);
  await page.clickButton("Continue");
}

async function selectProxy(page, address) {
  await page.getByLabel("Connect through Tor").check();
  await page.getByLabel("SOCKS5 address").fill(address);
}

async function createInvitation(user, name) {
  return (await user.run("invite", "--single-use", "--name", name, "--voucher", await createVoucher(500)))[0].link;
}

describe("lockout", { concurrency: true }, () => {
  test("idle apps learn of a recovery with an invitation, which ends the verification", async (t) => {
    const { alice, bob } = await createContacts();
    const invitation = await createInvitation(bob, "Alice again");
    const [page, seized, bobPage] = await Promise.all([
      openApp(t),
      ...[alice, bob].map((user) => openUnlockedApp(t, user.directory)),
    ]);
    await bobPage.findRow("Alice").click();
    await bobPage.clickButton("Verify");
    await bobPage.clickButton("They match");
    await bobPage.waitForText("You have verified Alice");

    await page.getByRole("button", { name: "Recover without a backup" }).click();
    await page.getByLabel("Recovery code").fill(alice.recoveryCode);
    await page
      .getByLabel("Network file")
      .setInputFiles({ name: "a.txt", mimeType: "text/plain", buffer: Buffer.from(invitation) });
    await page.clickButton("Continue");
    await page.waitForText("the file has an invitation");
    assert.ok(!(await page.content()).includes(invitation.slice(0, 40)));
    await page.getByLabel("Invitation", { exact: true }).fill(invitation);
    await page.checkScreen("recover with an invitation");
    await page.clickButton("Continue");
    await enterPassphrase(page);
    await page.getByText("Nobody gets your new link automatically").waitFor(RECOVERY_TIMEOUT);

    await Promise.all([
      bobPage.getByRole("dialog").getByText("The device of Alice is revoked").waitFor(RECOVERY_TIMEOUT),
      seized.getByText("This device is locked out").waitFor(RECOVERY_TIMEOUT),
    ]);
    await bobPage.checkScreen("verification of a revoked device");
    await bobPage.clickButton("Enter new link");
    await bobPage.getByLabel("Their link").fill(alice.link);
    await bobPage.clickButton("Save");
    await bobPage.waitForText("This link is of a revoked device");
    await bobPage.clickButton("Cancel");
    await bobPage.waitForText("Not verified");
    assert.equal((await bob.run("contact", "list"))[0].is_verified, false);
  });

  test("a recovery through a proxy that is down stays unfinished until it succeeds", async (t) => {
    const [{ alice, bob }, proxy, directory] = [await createContacts(), await startProxy(t, false), createDirectory()];
    const page = await openApp(t, directory);
    await page.getByRole("button", { name: "Recover without a backup" }).click();
    await page.getByLabel("Recovery code").fill(alice.recoveryCode);
    await page.getByLabel("Network file").setInputFiles(NETWORK_FILE);
    await page.getByLabel("Voucher").fill(readVoucher());
    await selectProxy(page, proxy.address);
    await page.clickButton("Continue");
    await enterPassphrase(page);
    await waitUntil(() => page.callMethod("status"));
    await page.reload();
    await page.waitForText("The other device is not locked out yet");
    await page.checkScreen("interrupted recovery");
    await assert.rejects(runCommand(directory, ["recovery", "create"]), /not locked out yet/);

    await page.callMethod("app.lock").catch(() => {});
    await page.getByLabel("Passphrase", { exact: true }).fill(PASSPHRASE);
    await page.clickButton("Unlock");
    proxy.setOnline(true);
    await page.getByLabel("Recovery code").fill(alice.recoveryCode);
    await page.clickButton("Lock out the device");
    await page.locator(".link-text").waitFor(RECOVERY_TIMEOUT);
    await page.clickButton("Done");
    await page.waitForText("No conversations yet");
    await waitUntil(async () => {
      await bob.run("receive");
      assert.ok((await bob.run("contact", "list"))[0].is_revoked);
    });
  });

  test("a code that no device has is not reported as a lockout", async (t) => {
    const page = await openApp(t);
    await page.getByRole("button", { name: "Recover without a backup" }).click();
    await page.getByLabel("Recovery code").fill((await page.callMethod("app.generate_secrets")).recovery_code);
    await page.getByLabel("Network file").setInputFiles(NETWORK_FILE);
    await page.getByLabel("Voucher").fill(readVoucher());
    await page.clickButton("Continue");
    await enterPassphrase(page);
    await page.locator(".link-text").waitFor(RECOVERY_TIMEOUT);
    assert.doesNotMatch(await page.content(), /The other device is locked out/);
    await page.waitForText("cannot tell whether your lost device had this code");
    await page.checkScreen("unconfirmed code");
  });

  test("a resumed lockout does not claim a success for a code that the backup lacks", async (t) => {
    const [alice, directory] = [await createUser({ hasRecoveryCode: false }), createDirectory()];
    const backupPath = `${createDirectory()}/backup`;
    await alice.run("backup", backupPath);
    await alice.run("recovery", "create");
    await runCommand(directory, ["restore", backupPath]);
    const page = await openApp(t, directory);
    await page.getByLabel("Passphrase", { exact: true }).fill(PASSPHRASE);
    await page.clickButton("Unlock");
    await page.getByRole("button", { name: "It was lost" }).click();
    await page.getByLabel("Recovery code").fill((await page.callMethod("app.generate_secrets")).recovery_code);
    await page.clickButton("Lock out the device");
    await waitUntil(async () => assert.ok((await page.callMethod("status")).has_pending_revocations));
    await page.reload();
    await page.waitForText("The other device is not locked out yet");
    await page.clickButton("Continue");
    await page.locator(".link-text").waitFor(RECOVERY_TIMEOUT);
    assert.ok(!(await page.content()).includes("The other device is locked out"));
    await page.waitForText("cannot tell whether your lost device had this code");
  });

  test("the command does not print Recovered for a code that no device has, even when repeated", async (t) => {
    const [page, directory] = [await openApp(t), createDirectory()];
    await page.waitForText("Welcome to Gullwing");
    const variables = { GULLWING_RECOVERY_CODE: (await page.callMethod("app.generate_secrets")).recovery_code };
    const commandArguments = ["recover", "--network", NETWORK_FILE, "--voucher", readVoucher()];
    const env = { ...process.env, ...variables, GULLWING_PASSPHRASE: PASSPHRASE };
    const programArguments = ["--data-dir", directory, ...commandArguments];
    const { stdout } = await promisify(execFile)(process.env.GULLWING, programArguments, { env });
    assert.doesNotMatch(stdout, /Recovered/);
    assert.match(stdout, /cannot tell/);
    const [record] = await runCommand(directory, ["recover"], variables);
    assert.deepEqual([record.status, record.is_code_unconfirmed], ["unconfirmed", true]);
  });

  test("an incorrect code blocks nobody, and an interrupted lockout stays in view", async (t) => {
    const [{ alice, bob }, proxy] = await Promise.all([createContacts(), startProxy(t, false)]);
    await alice.run("proxy", "set", proxy.address);
    const page = await openUnlockedApp(t, alice.directory);
    await page.clickButton("Settings");
    await page.clickButton("Lock out");
    await page.getByRole("textbox", { name: "Recovery code" }).fill(bob.recoveryCode);
    await page.getByRole("checkbox", { name: "Bob" }).uncheck();
    await page.clickButton("Lock out the device");
    await page.waitForText("does not belong to this identity");
    assert.equal((await alice.run("contact", "list"))[0].is_blocked, false);
    await page.getByRole("textbox", { name: "Recovery code" }).fill(alice.recoveryCode);
    await page.clickButton("Lock out the device");
    await page.waitForText("Waiting for the network to confirm");
    await page.reload();
    await page.waitForText("The other device is not locked out yet");
    await page.checkScreen("unfinished lockout");
  });

  test("a join keeps its code after going back, and continues after a reload", async (t) => {
    const [inviter, proxy] = await Promise.all([createUser(), startProxy(t, true)]);
    const page = await openApp(t);
    await page.getByRole("button", { name: "Join with an invitation" }).click();
    await page.getByLabel("Invitation", { exact: true }).fill(inviter.link);
    await page.getByLabel("Who invited you?").fill("Gusta");
    await page.clickButton("Continue");
    await page.waitForText("with the network file of its organization");
    await page.getByLabel("Invitation", { exact: true }).fill(await createInvitation(inviter, "Bob"));
    await selectProxy(page, proxy.address);
    await page.clickButton("Continue");
    await enterPassphrase(page);
    await page.waitForText("Write down your recovery code");
    const code = (await page.getByRole("listitem").allTextContents()).join(" ");
    await page.clickButton("Back");
    proxy.setPaused(true);
    assert.equal(await page.completeSetup(), code);
    await proxy.waitForConnection();
    await page.reload();
    await page.waitForText("Welcome to Gullwing");
    proxy.setPaused(false);
    await page.findRow("Gusta").waitFor();
    await waitUntil(async () => {
      await inviter.run("receive");
      await inviter.run("contact", "accept", "Bob");
    });
  });

  test("joins through a proxy that needs 6 s for each connection", async (t) => {
    const [inviter, proxy, page] = await Promise.all([createUser(), startProxy(t, true, 6000), openApp(t)]);
    await page.getByRole("button", { name: "Join with an invitation" }).click();
    await page.getByLabel("Invitation", { exact: true }).fill(await createInvitation(inviter, "Bob"));
    await page.getByLabel("Who invited you?").fill("Gusta");
    await selectProxy(page, proxy.address);
    await page.clickButton("Continue");
    await page.completeSetup();
    await page.findRow("Gusta").waitFor(RECOVERY_TIMEOUT);
  });

  test("an open safety number follows a change of keys, and verifies no number unseen", async (t) => {
    const { alice, bob } = await createContacts();
    const page = await openUnlockedApp(t, alice.directory);
    await page.findRow("Bob").click();
    await page.clickButton("Verify");
    const oldNumber = await page.locator(".safety-number").textContent();
    await bob.run("mailbox", "create", "other");
    await bob.run("mailbox", "move", "Alice", "other");
    await page.waitForText("The number has just changed");
    assert.notEqual(await page.locator(".safety-number").textContent(), oldNumber);
    assert.equal(await page.getByRole("button", { name: "They match" }).count(), 0);
    await page.checkScreen("changed number");
    await page.clickButton("Compare again");
    await page.clickButton("They match");
    await page.waitForText("You have verified Bob");
  });
});
