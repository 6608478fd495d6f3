// A coordinator's week with her field team. Every step is made in the browser, except for the sponsor's vouchers.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";

import { openApp, openUnlockedApp, PHONE, waitUntil } from "./browser.js";
import { createUser, createVoucher, PASSPHRASE } from "./programs.js";

const TEAM = "Field team";
/** A tip line is polled at random times, up to 71 s apart, and the validators certify a revocation with their next directory. */
const LONG_TIMEOUT = { timeout: 120_000 };

async function sendTip(gusta, source) {
  await gusta.clickButton("Tip lines");
  await gusta.checkScreen("no tip lines");
  await gusta.clickButton("Open a tip line");
  await gusta.getByLabel("Name of the tip line").fill("Border desk");
  await gusta.getByLabel("Voucher").fill(await createVoucher(20));
  await gusta.clickButton("Open");
  const link = await gusta.locator(".link-text").textContent();
  await gusta.clickButton("Close");
  await source.selectMenuItem("New conversation", "Add contact");
  await source.getByLabel("Name").fill("Newsroom");
  await source.getByLabel("Their link").fill(link);
  await source.clickButton("Add");
  await source.sendText("I have the ledgers");
  await source.findMessage("ledgers").getByRole("img", { name: "Sent" }).waitFor();
}

async function createInvitation(gusta, name) {
  await gusta.selectMenuItem("New conversation", "Invite someone");
  await gusta.getByLabel("Name").fill(name);
  await gusta.getByLabel("Voucher").fill(await createVoucher(2000));
  await gusta.clickButton("Create invitation");
  const link = await gusta.locator(".link-text").textContent();
  await gusta.clickButton("Close");
  return link;
}

/** Returns the recovery code. */
async function joinNetwork(page, link) {
  await page.getByRole("button", { name: "Join with an invitation" }).click();
  await page.getByLabel("Invitation").fill(link);
  await page.getByLabel("Who invited you?").fill("Gusta");
  await page.clickButton("Continue");
  return page.completeSetup();
}

async function createGroup(gusta, members) {
  await gusta.selectMenuItem("New conversation", "New group");
  await gusta.getByLabel("Name of the group").fill(TEAM);
  await gusta.clickButton("Create");
  await gusta.waitForText("Choose at least one contact.");
  await gusta.clickButton("Select all");
  await gusta.getByRole("checkbox", { name: "Boris" }).uncheck();
  await gusta.getByLabel("Confirm messages at once").check();
  await gusta.checkScreen("new group");
  await gusta.clickButton("Create");
  await gusta.waitForText("1 member · 1 invited");
  await gusta.clickButton("Members");
  await gusta.clickButton("Add members");
  await gusta.getByRole("checkbox", { name: "Boris" }).check();
  await gusta.clickButton("Invite");
  await gusta.getByRole("button", { name: "Options for Boris" }).waitFor();
  await gusta.checkScreen("members");
  await gusta.clickButton("Close");
  for (const page of members) {
    await page.findRow(TEAM).click();
    await page.waitForText("Your device will confirm their messages at once");
    if (page === members[0]) await page.checkScreen("group invitation");
    await page.clickButton("Join group");
  }
  await Promise.all([gusta, ...members].map((page) => page.waitForText("3 members")));
}

async function saveBackup(page) {
  await page.clickButton("Settings");
  await page.clickButton("Back up");
  await page.getByLabel("Passphrase", { exact: true }).fill(PASSPHRASE);
  const [download] = await Promise.all([page.waitForEvent("download"), page.clickButton("Save backup")]);
  return download.path();
}

async function recoverDevice(page, backupPath, code) {
  await page.getByRole("button", { name: "Restore a backup" }).click();
  await page.getByLabel("Passphrase of the backup").fill(PASSPHRASE);
  await page.getByLabel("Backup file").setInputFiles(backupPath);
  await page.clickButton("Restore");
  await page.getByRole("button", { name: "It was lost" }).click();
  await page.getByLabel("Recovery code").fill(code);
  await page.clickButton("Lock out the device");
  await page.getByText("The other device is locked out").waitFor(LONG_TIMEOUT);
  await page.clickButton("Done");
  await page.findRow(TEAM).click();
}

async function lockApp(page) {
  await page.keyboard.press("Control+Shift+L");
  await page.waitForText("Gullwing is locked");
}

test("a coordinator's week", async (t) => {
  const users = await Promise.all([createUser(), createUser({ voucher: null })]);
  const [gusta, source, seized, boris, amal] = await Promise.all([
    ...users.map((user) => openUnlockedApp(t, user.directory)),
    openApp(t),
    openApp(t, undefined, { viewport: PHONE }),
    openApp(t),
  ]);
  await sendTip(gusta, source);

  // Two people join with one link each, and talk as a group.
  const links = [await createInvitation(gusta, "Amal"), await createInvitation(gusta, "Boris")];
  const [code] = await Promise.all([seized, boris].map((page, index) => joinNetwork(page, links[index])));
  for (const name of ["Amal", "Boris"]) {
    await gusta.findRow(`${name} (not a contact)`).click();
    await gusta.clickButton("Accept");
    await gusta.getByRole("textbox", { name: `Message to ${name}`, exact: true }).waitFor();
  }
  await createGroup(gusta, [seized, boris]);
  await boris.sendText("The road is closed");
  await seized.findMessage("road is closed").getByText("Boris (not a contact)").waitFor();
  await boris.waitForText("2 of 2 confirmed");
  assert.equal(await seized.locator(".row").count(), 2);

  // Amal's phone is seized. While she recovers, Boris sends a file, and then has no connection during an alert.
  const backupPath = await saveBackup(seized);
  await lockApp(seized);
  await boris.attachFile("report.pdf", "application/pdf", randomBytes(400_000));
  await boris.confirmSend();
  await gusta.findMessage("report.pdf").waitFor();
  await boris.findMessage("report.pdf").locator("progress").waitFor({ state: "detached" });
  await lockApp(boris);
  await recoverDevice(amal, backupPath, code);
  await gusta.waitForText("There is a warning about Amal");
  await gusta.sendText("Everyone report in");
  await gusta.waitForText("1 of 2 confirmed. Not yet: Boris");
  await gusta.checkScreen("group");
  await gusta.clickButton("1 of 2 confirmed. Not yet: Boris");
  await gusta.checkScreen("group details");
  await gusta.clickButton("Close");
  await amal.sendText("Safe, on a new phone");
  await amal.waitForText("1 of 2 confirmed");
  await amal.checkScreen("recovered member");
  await boris.unlockApp();
  await boris.findRow(TEAM).click();
  await boris.findMessage("on a new phone").waitFor();
  await gusta.clickButton("Members");

  // Boris leaves the organization.
  await gusta.selectMenuItem("Options for Boris", "Remove");
  await gusta.clickButton("Remove");
  await amal.waitForText("Left or removed: Boris");
  await gusta.clickButton("Close");
  await gusta.selectMenuItem("Conversation options", "Disappearing messages");
  await gusta.getByLabel("1 hour").check();
  await gusta.clickButton("Save");
  await amal.waitForText("Gusta has set messages to disappear after 1 hour.");
  await amal.sendText("after the removal");
  await amal.waitForText("1 of 1 confirmed");
  await boris.waitForText("You are no longer in this group");
  await boris.checkScreen("removed member");
  assert.doesNotMatch(await boris.content(), /after the removal/);
  await boris.clickButton("Delete group");
  await boris.clickButton("Delete");
  await boris.findRow(TEAM).waitFor({ state: "detached" });
  await seized.unlockApp();
  await seized.findRow(TEAM).click();
  await seized.sendText("from the thief");
  await seized.waitForText("This device is locked out");
  assert.doesNotMatch(await seized.content(), /report in|after the removal/);

  await gusta.getByRole("searchbox").fill("road");
  await gusta.findRow(TEAM).getByText("is closed").waitFor();
  await gusta.checkScreen("search in a group");
  await gusta.getByRole("searchbox").fill("");

  await gusta.findRow("Unknown").getByRole("img", { name: "Tip line: Border desk" }).waitFor(LONG_TIMEOUT);
  await gusta.findRow("Unknown").click();
  await gusta.checkScreen("tip");
  await gusta.sendText("Tell me more");
  await source.findMessage("Tell me more").waitFor();
  await gusta.clickButton("Block");
  await gusta.clickButton("Block");
  await gusta.waitForText("Their messages are discarded");
  assert.equal(await gusta.getByRole("textbox", { name: "Message to" }).count(), 0);
  await gusta.selectMenuItem("Conversation options", "Delete contact");
  await gusta.clickButton("Delete");
  await gusta.findRow("Unknown").waitFor({ state: "detached" });
  await gusta.clickButton("Tip lines");
  await gusta.checkScreen("tip lines");
  await gusta.clickButton("Close tip line");
  await gusta.clickButton("Close tip line");
  await gusta.waitForText("Closed.");

  // Amal leaves, and erases her phone before a checkpoint.
  await amal.selectMenuItem("Conversation options", "Leave group");
  await amal.clickButton("Leave group");
  await amal.waitForText("You have left this group");
  await waitUntil(async () => assert.match(await gusta.findRow(TEAM).textContent(), /Left or removed: .?Amal/));
  await amal.clickButton("Settings");
  await amal.clickButton("Erase everything");
  await amal.clickButton("Erase now");
  await amal.waitForText("Welcome to Gullwing");
});
