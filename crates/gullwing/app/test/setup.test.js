import assert from "node:assert/strict";
import fs from "node:fs";
import { once } from "node:events";
import net from "node:net";
import { test } from "node:test";

import { openApp, openPage, openUnlockedApp, startApp, waitUntil } from "./browser.js";
import {
  createContacts,
  createDirectory,
  createUser,
  NETWORK_FILE,
  PASSPHRASE,
  readVoucher,
  runCommand,
} from "./programs.js";

test("creates an identity, and refuses each bad input before it stores anything", async (t) => {
  const directory = createDirectory();
  const page = await openApp(t, directory);
  await page.waitForText("Welcome to Gullwing");
  await page.checkScreen("welcome");
  await page.getByRole("button", { name: "Create an identity" }).click();
  await page.clickButton("Continue");
  await page.waitForText("This is required.");
  await page
    .getByLabel("Network file")
    .setInputFiles({ name: "photo.jpg", mimeType: "image/jpeg", buffer: Buffer.from([255, 216, 0]) });
  await page.clickButton("Continue");
  await page.waitForText("not a valid network file");
  await page.getByLabel("Network file").setInputFiles(NETWORK_FILE);
  await page.getByLabel("Voucher").fill(readVoucher().slice(0, -3));
  await page.clickButton("Continue");
  await page.waitForText("not a valid voucher");
  await page.checkScreen("network");
  await page.getByLabel("Voucher").fill(readVoucher());
  await page.clickButton("Continue");

  const passphrase = await page.locator(".suggestion strong").textContent();
  for (const [first, second, expectedText] of [
    ["Password123!", "Password123!", "could guess that"],
    [passphrase, PASSPHRASE, "passphrases differ"],
  ]) {
    await page.getByLabel("New passphrase").fill(first);
    await page.getByLabel("Repeat the passphrase").fill(second);
    await page.clickButton("Continue");
    await page.waitForText(expectedText);
  }
  await page.checkScreen("passphrase");
  await page.getByLabel("Repeat the passphrase").fill(passphrase);
  await page.clickButton("Continue");

  await page.waitForText("Write down your recovery code");
  await page.checkScreen("recovery code");
  const words = await page.getByRole("listitem").allTextContents();
  await page.clickButton("I have written it down");
  await page.getByLabel("Recovery code").fill(words.with(4, "wrongword").join(" "));
  await page.clickButton("Continue");
  await page.waitForText("Word 5 is missing or different");
  assert.deepEqual(fs.readdirSync(directory), ["app"]);
  await page.getByLabel("Recovery code").fill(words.join(", ").toUpperCase());
  await page.clickButton("Continue");
  await page.waitForText("No conversations yet");
  await page.checkScreen("empty");

  const [status] = await runCommand(directory, ["status"], { GULLWING_PASSPHRASE: passphrase });
  assert.ok(status.has_recovery_code && status.token_count > 0);
});

test("locks, keeps nothing in the page or the browser's storage, and changes the passphrase", async (t) => {
  const { alice, bob } = await createContacts();
  const { url, program } = await startApp(t, alice.directory);
  const page = await openPage(t, url);
  await page.getByLabel("Passphrase").fill("incorrect");
  await page.keyboard.press("Enter");
  await page.waitForText("That passphrase is not correct.");
  await page.checkScreen("unlock");
  await page.unlockApp();
  await page.findRow("Bob").click();
  await page.sendText("secret text");
  await page.findMessage("secret text").getByRole("img", { name: "Sent" }).waitFor();

  assert.ok(fs.existsSync(`${alice.directory}/client.db-wal`));
  await page.clickButton("Settings");
  await page.checkScreen("settings");
  await page.clickButton("Change passphrase");
  const newPassphrase = await page.locator(".suggestion strong").textContent();
  await page.getByLabel("Current passphrase").fill(PASSPHRASE);
  await page.getByLabel("New passphrase").fill(newPassphrase);
  await page.getByLabel("Repeat the passphrase").fill(newPassphrase);
  await page.clickButton("Save");
  await page.waitForText("Passphrase changed.");

  await page.keyboard.press("Control+Shift+L");
  await page.waitForText("Gullwing is locked");
  assert.doesNotMatch(await page.content(), /secret text|Bob/);
  const storage = await page.evaluate(async () => [
    Object.keys(sessionStorage),
    localStorage.length,
    document.cookie,
    await indexedDB.databases(),
    location.hash,
  ]);
  assert.deepEqual(storage, [["session-token"], 0, "", [], ""]);
  // SQLite removes its write-ahead log when the last reference to the client, which has the keys, is dropped.
  await waitUntil(() => assert.ok(!fs.existsSync(`${alice.directory}/client.db-wal`)));

  await bob.run("send", "Alice", "while locked");
  await page.unlockApp(newPassphrase);
  await page.findRow("Bob").getByRole("img", { name: "1 unread message" }).waitFor();
  await page.clickButton("Settings");
  await page.clickButton("Quit");
  await page.waitForText("Gullwing has stopped");
  assert.equal(await program.exitCode, 0);
  assert.ok(!fs.existsSync(`${alice.directory}/app`));
});

test("sends only through the proxy once one is set", async (t) => {
  const { alice } = await createContacts();
  const proxy = net.createServer((socket) => socket.destroy()).listen(0, "127.0.0.1");
  t.after(() => proxy.close());
  const proxyConnection = once(proxy, "connection");
  const page = await openUnlockedApp(t, alice.directory);
  await page.clickButton("Settings");
  await page.clickButton("Change connection");
  await page.getByLabel("Connect through Tor").check();
  await page.getByLabel("SOCKS5 address").fill("no port");
  await page.getByLabel("Passphrase", { exact: true }).fill(PASSPHRASE);
  await page.clickButton("Save");
  await page.waitForText("Enter a host and a port");
  await page.checkScreen("proxy");
  await page.getByLabel("SOCKS5 address").fill(`127.0.0.1:${proxy.address().port}`);
  await page.clickButton("Save");
  await page.waitForText("Through the proxy 127.0.0.1");

  await page.findRow("Bob").click();
  for (const text of ["first", "second"]) await page.sendText(text);
  await proxyConnection;
  await page.findMessage("second").waitFor();
  await page.clickButton("Lock");
  await page.unlockApp();
  await page.findRow("Bob").click();
  await page.waitForText("Check that your proxy is running");
  for (const text of ["first", "second"])
    await page.findMessage(text).getByRole("img", { name: "Waiting to be sent" }).waitFor();
  await page.checkScreen("offline");
  const [confirmation] = await Promise.all([page.waitForEvent("dialog"), page.close({ runBeforeUnload: true })]);
  await confirmation.dismiss();

  await page.clickButton("Settings");
  await page.clickButton("Change connection");
  await page.getByLabel("Connect directly").check();
  await page.getByLabel("Passphrase", { exact: true }).fill(PASSPHRASE);
  await page.clickButton("Save");
  await page.findRow("Bob").getByRole("img", { name: "Sent, not yet confirmed" }).waitFor();
});

test("asks an identity without a recovery code to create one", async (t) => {
  const user = await createUser({ hasRecoveryCode: false });
  const page = await openUnlockedApp(t, user.directory);
  await page.clickButton("Create recovery code");
  await page.waitForText("Write down your recovery code");
  const words = await page.locator(".recovery-words li").allTextContents();
  await page.clickButton("I have written it down");
  await page.getByRole("textbox", { name: "Recovery code" }).fill(words.join(" "));
  await page.clickButton("Continue");
  await page.waitForText("Your recovery code is active");
  await page.getByText("You have no recovery code").waitFor({ state: "detached" });
  assert.ok((await user.run("status"))[0].has_recovery_code);
});
