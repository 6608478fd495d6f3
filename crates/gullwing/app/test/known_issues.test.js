// The open defects of docs/known-issues.md. Each test passes while its last assertion fails.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { openApp, openUnlockedApp } from "./browser.js";
import {
  createContacts,
  createDirectory,
  createUser,
  createVoucher,
  NETWORK_FILE,
  readVoucher,
  runCommand,
} from "./programs.js";

/** @param {() => Promise<unknown>} check */
function expectFailure(check) {
  return assert.rejects(check, assert.AssertionError, "the defect is fixed: remove it from the known issues");
}

describe("known issues", { concurrency: true }, () => {
  test("warns the owner of a tip line whose voucher is used up", async (t) => {
    const [owner, source] = await Promise.all([createUser(), createUser({ voucher: null })]);
    await owner.run("mailbox", "create", "Desk");
    const [{ link }] = await owner.run("mailbox", "publish", "Desk", "--voucher", await createVoucher(1));
    await source.run("contact", "add", "Desk", link);
    await source.run("send", "Desk", "first tip");
    await assert.rejects(source.run("send", "Desk", "second tip"), /exhausted/);
    const page = await openUnlockedApp(t, owner.directory);
    await page.clickButton("Tip lines");
    const text = await page.locator(".card-row").textContent();
    await expectFailure(async () => assert.match(text, /used up/));
  });

  test("lists the user's own change of a timer", async () => {
    const { alice } = await createContacts();
    await alice.run("timer", "set", "Bob", "3600");
    const history = await alice.run("history");
    await expectFailure(async () => assert.equal(history.length, 1));
  });

  test("reports no recovery for a code that no device has", async (t) => {
    const page = await openApp(t);
    await page.waitForText("Welcome to Gullwing");
    const variables = { GULLWING_RECOVERY_CODE: (await page.callMethod("app.generate_secrets")).recovery_code };
    const commandArguments = ["recover", "--network", NETWORK_FILE, "--voucher", readVoucher()];
    const [{ status }] = await runCommand(createDirectory(), commandArguments, variables);
    await expectFailure(async () => assert.notEqual(status, "recovered"));
  });

  test("refuses names that differ only in case", async () => {
    const { alice } = await createContacts();
    await expectFailure(() => assert.rejects(alice.run("group", "create", "bob", "Bob")));
  });
});
