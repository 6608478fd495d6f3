// The open defects of docs/known-issues.md. Each test passes while its last assertion fails.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { openApp } from "./browser.js";
import { createDirectory, NETWORK_FILE, readVoucher, runCommand } from "./programs.js";

/** @param {() => Promise<unknown>} check */
function expectFailure(check) {
  return assert.rejects(check, assert.AssertionError, "the defect is fixed: remove it from the known issues");
}

describe("known issues", { concurrency: true }, () => {
  test("reports no recovery for a code that no device has", async (t) => {
    const page = await openApp(t);
    await page.waitForText("Welcome to Gullwing");
    const variables = { GULLWING_RECOVERY_CODE: (await page.callMethod("app.generate_secrets")).recovery_code };
    const commandArguments = ["recover", "--network", NETWORK_FILE, "--voucher", readVoucher()];
    const [{ status }] = await runCommand(createDirectory(), commandArguments, variables);
    await expectFailure(async () => assert.notEqual(status, "recovered"));
  });
});
