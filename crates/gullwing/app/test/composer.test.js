// A text stays with its conversation and its field, whatever other programs and windows change meanwhile.

import assert from "node:assert/strict";
import { describe, test } from "node:test";

import { openApp, openUnlockedApp, waitUntil } from "./browser.js";
import { createContacts, createUser, listTexts } from "./programs.js";

/** Opens Alice's app. Her list has Bob first, and then Carol. */
async function openAliceApp(t) {
  const [{ alice }, carol] = await Promise.all([createContacts(), createUser()]);
  await alice.run("contact", "add", "Carol", carol.link);
  await alice.run("send", "Bob", "hello");
  return { alice, page: await openUnlockedApp(t, alice.directory, { permissions: ["microphone"] }) };
}

function findField(page) {
  return page.getByRole("textbox", { name: "Message to" });
}

function refreshPage(page) {
  return page.evaluate(async () => (await import("/store.js")).refreshStore());
}

/** Stops the periodic refresh, so that `page` learns of another program's change only after its own next one. */
function suspendRefresh(page) {
  return page.evaluate(() => Object.defineProperty(document, "hidden", { value: true }));
}

function waitForDraft(page, expectedDraft) {
  const readDraft = async () => (await page.callMethod("conversation.list")).find(({ name }) => name === "Bob").draft;
  return waitUntil(async () => assert.equal(await readDraft(), expectedDraft));
}

/** Returns the recipient and the text of the message after "hello", once there is one. */
function waitForSentText(user) {
  return waitUntil(async () => {
    const { to, text } = (await user.run("history"))[1];
    return [to, text];
  });
}

async function clickAgain(page) {
  await page.mouse.down({ clickCount: 2 });
  await page.mouse.up({ clickCount: 2 });
}

describe("composer", { concurrency: 4 }, () => {
  test("a rename by another program keeps the conversation, the text and the caret", async (t) => {
    const { alice, page } = await openAliceApp(t);
    await page.findRow("Bob").click();
    await page.keyboard.type("The Maria");
    for (let count = 0; count < " Maria".length; count++) await page.keyboard.press("ArrowLeft");
    await alice.run("contact", "rename", "Bob", "Robert");
    await refreshPage(page);
    await page.keyboard.type(" source is\n");
    assert.deepEqual(await waitForSentText(alice), ["Robert", "The source is Maria"]);
    await page.findMessage("The source is Maria").waitFor();
    await page.getByRole("heading", { name: "Robert" }).waitFor();
    await page.getByRole("textbox", { name: "Message to Robert" }).waitFor();
  });

  test("a contact that takes over the open conversation's name gets neither its text nor its draft", async (t) => {
    const { alice, page } = await openAliceApp(t);
    await page.findRow("Bob").click();
    await suspendRefresh(page);
    await alice.run("contact", "rename", "Bob", "Robert");
    await alice.run("contact", "rename", "Carol", "Bob");
    await page.keyboard.type("secret");
    const listDrafts = async () => (await page.callMethod("conversation.list")).filter(({ draft }) => draft);
    await waitUntil(async () => assert.equal((await listDrafts())[0].draft, "secret"));
    assert.equal((await listDrafts())[0].name, "Robert");
    await page.keyboard.press("Enter");
    assert.deepEqual(await waitForSentText(alice), ["Robert", "secret"]);
  });

  test("a dialog acts on its own conversation after another has taken over the name", async (t) => {
    const { alice, page } = await openAliceApp(t);
    await page.findRow("Bob").click();
    await page.attachFile("secret.bin", "application/octet-stream", Buffer.alloc(9));
    await page.getByRole("dialog").getByRole("button", { name: "Send" }).waitFor();
    await alice.run("contact", "rename", "Bob", "Robert");
    await alice.run("contact", "rename", "Carol", "Bob");
    await page.confirmSend();
    assert.equal((await waitForSentText(alice))[0], "Robert");

    await alice.run("send", "Bob", "kept");
    await page.clickButton("Conversation options");
    await page.getByRole("menuitem", { name: "Delete all messages" }).click();
    await alice.run("contact", "rename", "Robert", "Rob");
    await alice.run("contact", "rename", "Bob", "Robert");
    await page.clickButton("Delete");
    await page.getByRole("dialog").waitFor({ state: "detached" });
    assert.deepEqual(listTexts(await alice.run("history")), ["kept"]);
  });

  test("typing opens no other conversation after another program has removed the open one", async (t) => {
    const { alice, page } = await openAliceApp(t);
    await page.findRow("Bob").click();
    await page.keyboard.type("The");
    await alice.run("contact", "remove", "Bob");
    await refreshPage(page);
    await page.keyboard.type(" source is Maria\n");
    assert.equal(await findField(page).count(), 0);
  });

  test("the field breaks a very long word at any letter, and no other", async (t) => {
    const { page } = await openAliceApp(t);
    await page.findRow("Bob").click();
    for (const [text, expected] of [
      ["ب".repeat(2000), "break-all"],
      ["word ".repeat(400), "normal"],
    ]) {
      await findField(page).fill(text);
      assert.equal(await findField(page).evaluate((field) => getComputedStyle(field).wordBreak), expected);
    }
  });

  test("a double click on a row leaves the focus in the field", async (t) => {
    const { alice, page } = await openAliceApp(t);
    await page.findRow("Bob").click();
    await clickAgain(page);
    await page.keyboard.type("Don't cross the bridge\n");
    assert.deepEqual(await waitForSentText(alice), ["Bob", "Don't cross the bridge"]);
  });

  test("a double click on Send leaves the focus in the field", async (t) => {
    const { page } = await openAliceApp(t);
    await page.findRow("Bob").click();
    await page.keyboard.type("first");
    await page.getByRole("button", { name: "Send", exact: true }).click();
    await page.getByRole("button", { name: "Record a voice note" }).waitFor();
    await clickAgain(page);
    await page.keyboard.type("Don't cross");
    assert.equal(await page.getByRole("dialog").count(), 0);
    assert.equal(await findField(page).inputValue(), "Don't cross");
  });

  test("a second window does not store a sent text again", async (t) => {
    const { alice } = await createContacts();
    await alice.run("timer", "set", "Bob", "3600");
    const pages = [await openUnlockedApp(t, alice.directory), await openApp(t, alice.directory)];
    for (const page of pages) await page.findRow("Bob").click();
    await findField(pages[0]).fill("under the mat");
    await waitUntil(async () => assert.equal(await findField(pages[1]).inputValue(), "under the mat"));
    await suspendRefresh(pages[1]);
    await pages[0].keyboard.press("Enter");
    await waitForDraft(pages[0], null);
    await refreshPage(pages[1]);
    assert.equal(await findField(pages[1]).inputValue(), "");
    await waitForDraft(pages[1], null);
  });

  for (const [timerSeconds, expectedDraft] of [
    ["86400", "secret"],
    ["2", null],
  ]) {
    test(`history clear empties an open field with a timer of ${timerSeconds} s`, async (t) => {
      const { alice } = await createContacts();
      await alice.run("timer", "set", "Bob", timerSeconds);
      const page = await openUnlockedApp(t, alice.directory);
      await page.findRow("Bob").click();
      await findField(page).fill("secret");
      await waitForDraft(page, "secret");
      await waitForDraft(page, expectedDraft);
      await refreshPage(page);
      assert.equal(await findField(page).inputValue(), "secret");
      await alice.run("history", "clear", "Bob");
      await refreshPage(page);
      assert.equal(await findField(page).inputValue(), "");
      await waitForDraft(page, null);
    });
  }
});
