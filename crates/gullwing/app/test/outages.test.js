// The app names the part of the network that has failed, and only while it has.

import assert from "node:assert/strict";
import fs from "node:fs";
import { describe, test } from "node:test";

import { openUnlockedApp } from "./browser.js";
import { createContacts, createDirectory, runCommand, startProgram } from "./programs.js";
import { startProxy } from "./proxy.js";

describe("outages", { concurrency: true }, () => {
  test("the notice of an outage ends with the first message that arrives", async (t) => {
    const [{ alice, bob }, proxy] = await Promise.all([createContacts(), startProxy(t, false)]);
    await alice.run("proxy", "set", proxy.address);
    await bob.run("send", "Alice", "are you there");
    const page = await openUnlockedApp(t, alice.directory);
    await page.getByText("You are offline").first().waitFor({ timeout: 150_000 });
    proxy.setOnline(true);
    await page.callMethod("receive");
    assert.equal((await page.callMethod("status")).is_connected, true);
    await page.findRow("Bob").getByText("are you there").waitFor();
    await page.getByText("You are offline").first().waitFor({ state: "detached" });
  });

  test("a message that waits for its issuer says so", async (t) => {
    const networkDirectory = `${createDirectory()}/network`;
    const network = startProgram(["localnet", "start", "--dir", networkDirectory, "--relays", "24"]);
    t.after(network.stop);
    await network.readLine();
    const [directory, voucher] = [createDirectory(), fs.readFileSync(`${networkDirectory}/voucher`, "utf8").trim()];
    await runCommand(directory, ["init", "--network", `${networkDirectory}/network.toml`]);
    const [{ link }] = await runCommand(directory, ["invite"]);
    await runCommand(directory, ["contact", "add", "Notes", link]);
    const nodes = JSON.parse(fs.readFileSync(`${networkDirectory}/nodes.json`, "utf8"));
    process.kill(nodes.find((node) => node.role === "issuer").pid, "SIGKILL");
    const page = await openUnlockedApp(t, directory);
    await page.clickButton("Add voucher");
    await page.getByRole("textbox", { name: "Voucher" }).fill(voucher);
    await page.clickButton("Add");
    await page.waitForText("the voucher’s sponsor provides no tokens");
    await page.clickButton("Cancel");
    // The command stores a voucher that it cannot check.
    await runCommand(directory, ["voucher", "add", voucher]).catch(() => {});
    await page.findRow("Notes").click();
    await page.sendText("waiting");
    await page.waitForText("Your sponsor provides no tokens at the moment");
    await page.checkScreen("issuer outage");
  });
});
