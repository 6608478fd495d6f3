// A failed or cancelled form changes nothing, and open views follow the store.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { openUnlockedApp, PHONE, waitUntil } from "./browser.js";
import { createContacts, createUser, createVoucher, readVoucher } from "./programs.js";
import { startProxy } from "./proxy.js";

/** Returns a voucher whose only token another user has. */
async function createExhaustedVoucher() {
  const voucher = await createVoucher(1);
  await createUser({ voucher });
  return voucher;
}

function hasFocusedControl(page) {
  return waitUntil(async () => assert.ok(await page.evaluate(() => document.activeElement !== document.body)));
}

describe("forms", { concurrency: true }, () => {
  test("a tip line is opened only with a voucher that can pay and is not the user's own", async (t) => {
    const [user, exhaustedVoucher] = await Promise.all([createUser(), createExhaustedVoucher()]);
    const page = await openUnlockedApp(t, user.directory);
    await page.clickButton("Tip lines");
    await page.clickButton("Open a tip line");
    await page.getByLabel("Name of the tip line").fill("Desk");
    for (const [voucher, expectedText] of [
      [exhaustedVoucher, "This voucher is used up"],
      [readVoucher(), "pays for your own messages"],
    ]) {
      await page.getByRole("textbox", { name: "Voucher" }).fill(voucher);
      await page.clickButton("Open");
      await page.waitForText(expectedText);
      assert.equal((await user.run("mailbox", "list")).length, 1);
    }
    await page.checkScreen("own voucher");
    await page.getByRole("textbox", { name: "Voucher" }).fill(await createVoucher(100));
    await page.clickButton("Open");
    await page.locator(".link-text").waitFor();
    await page.keyboard.press("Escape");
    await page.getByRole("dialog").waitFor({ state: "detached" });
    await hasFocusedControl(page);
    await page.clickButton("Close tip line");
    await page.waitForText("you can answer them");
    await page.clickButton("Close tip line");
    await page.getByRole("dialog").waitFor({ state: "detached" });
    await hasFocusedControl(page);
    await page.goBack();
    await page.waitForText("Your conversations stay on this device");
  });

  test("warns the owner of a tip line whose voucher is used up, until it is replaced", async (t) => {
    const [owner, source] = await Promise.all([createUser(), createUser({ voucher: null })]);
    await owner.run("mailbox", "create", "Desk");
    const [{ link }] = await owner.run("mailbox", "publish", "Desk", "--voucher", await createVoucher(1));
    await source.run("contact", "add", "Desk", link);
    await source.run("send", "Desk", "first tip");
    await assert.rejects(source.run("send", "Desk", "second tip"), /exhausted/);
    const page = await openUnlockedApp(t, owner.directory);
    await page.waitForText("Tips no longer reach");
    await page.clickButton("Tip lines");
    await page.locator(".card-row").getByText("used up").waitFor();
    await page.checkScreen("exhausted tip line");
    await page.clickButton("Replace voucher");
    await page.getByRole("textbox", { name: "Voucher" }).fill(await createVoucher(100));
    await page.clickButton("Save");
    await page.locator(".link-text").waitFor();
    assert.doesNotMatch(await page.content(), /used up/);
    assert.deepEqual(await page.callMethod("tip_line.check", { name: "Desk" }), { can_pay: true });
  });

  test("refuses a group or a tip line whose name differs from another only in case", async (t) => {
    const { alice } = await createContacts();
    await alice.run("mailbox", "create", "Desk");
    await alice.run("mailbox", "publish", "Desk");
    const page = await openUnlockedApp(t, alice.directory);
    await page.selectMenuItem("New conversation", "New group");
    await page.getByRole("textbox", { name: "Name" }).fill("bob");
    await page.getByRole("checkbox", { name: "Bob" }).check();
    await page.clickButton("Create");
    await page.waitForText("looks like");
    await page.clickButton("Cancel");
    await page.clickButton("Tip lines");
    await page.clickButton("Open a tip line");
    await page.getByLabel("Name of the tip line").fill("DESK");
    await page.clickButton("Open");
    await page.waitForText("You already have a mailbox with this name");
    assert.equal((await alice.run("mailbox", "list")).length, 2);
    assert.equal((await page.callMethod("conversation.list")).length, 1);
  });

  test("a voucher that is cancelled while offline is not stored", async (t) => {
    const [user, proxy] = await Promise.all([createUser({ voucher: null }), startProxy(t, false)]);
    await user.run("proxy", "set", proxy.address);
    const page = await openUnlockedApp(t, user.directory);
    const addVoucher = async (voucher) => {
      await page.clickButton("Add voucher");
      await page.getByRole("textbox", { name: "Voucher" }).fill(voucher);
      await page.clickButton("Add");
    };
    await addVoucher(await createVoucher(500));
    await page.waitForText("Fetching tokens");
    await page.clickButton("Cancel");
    proxy.setOnline(true);
    await waitUntil(async () => assert.ok((await page.callMethod("status")).is_connected));
    await addVoucher(await createVoucher(100));
    await page.waitForText("You have 100 tokens");
    assert.equal((await user.run("status"))[0].vouchers.length, 1);
  });

  test("warns before it replaces an invitation, and adds no link of the user", async (t) => {
    const user = await createUser();
    const [{ link }] = await user.run("invite", "--single-use", "--name", "Bob");
    const page = await openUnlockedApp(t, user.directory);
    await page.selectMenuItem("New conversation", "Add contact");
    await page.getByLabel("Name").fill("Myself");
    for (const ownLink of [link, user.link]) {
      await page.getByLabel("Their link").fill(ownLink);
      await page.clickButton("Add");
      await page.waitForText("That is your own link or invitation");
    }
    assert.deepEqual(await user.run("contact", "list"), []);
    await page.clickButton("Cancel");
    await page.selectMenuItem("New conversation", "Invite someone");
    await page.getByLabel("Name").fill("Bob");
    await page.clickButton("Create invitation");
    await page.waitForText("You have already invited this name");
    await page.checkScreen("second invitation");
    await page.clickButton("Create invitation");
    await page.waitForText("Invitation for Bob");
  });

  test("open details, a search and an expanded message follow the history", async (t) => {
    const { alice, bob } = await createContacts();
    await alice.run("send", "Bob", "convoy one");
    await bob.run("send", "Alice", `${"long ".repeat(400)}end`);
    const page = await openUnlockedApp(t, alice.directory);
    await page.findRow("Bob").click();
    await page.clickButton("Read more");
    await page.getByRole("searchbox").fill("convoy");
    await page.locator("mark").waitFor();
    await page.findMessage("convoy one").getByRole("button", { name: "Message options" }).click();
    await page.getByRole("menuitem", { name: "Details" }).click();
    await page.getByRole("dialog").getByText("Sent, not yet confirmed").waitFor();
    await bob.run("receive");
    await bob.run("send", "Alice", "convoy two");
    await page.getByRole("dialog").getByText("Delivered").waitFor();
    await page.keyboard.press("Escape");
    await page.locator(".row", { hasText: "convoy two" }).waitFor();
    await page.findMessage("convoy two").waitFor();
    assert.equal(await page.findMessage("long end").count(), 1);

    await page.attachFile("convoy talk.ogg", "audio/ogg", Buffer.alloc(10));
    await page.confirmSend();
    await page.findMessage("convoy talk.ogg").waitFor();
    await page.locator(".row", { hasText: "convoy talk.ogg" }).waitFor();
    await page.callMethod("contact.rename", { name: "Bob", new_name: "Bob of the northern distribution centre" });
    await page.getByRole("searchbox").fill("");
    await page.findRow("northern").click();
    await page.setViewportSize(PHONE);
    await page.checkScreen("long name");
  });
});
