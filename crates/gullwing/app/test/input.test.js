// Input goes where the user aimed it, and no text is lost.

import assert from "node:assert/strict";
import fs from "node:fs";
import { describe, test } from "node:test";

import { openApp, openPage, openUnlockedApp, startApp, waitUntil } from "./browser.js";
import { createContacts, createDirectory, createUser, listTexts, PASSPHRASE, runCommand } from "./programs.js";
import { startProxy } from "./proxy.js";

/** Like `createContacts`, and Alice also has the contacts Carol and Dave. Her list starts with Dave and ends with Bob. */
async function createTeam() {
  const [{ alice, bob }, carol, dave] = await Promise.all([createContacts(), createUser(), createUser()]);
  for (const [name, user] of Object.entries({ Carol: carol, Dave: dave })) {
    await Promise.all([alice.run("contact", "add", name, user.link), user.run("contact", "add", "Alice", alice.link)]);
  }
  return { alice, bob, carol, dave };
}

function findField(page, name) {
  return page.getByRole("textbox", { name: `Message to ${name}` });
}

function listRowNames(page) {
  return page.locator(".row-name").allTextContents();
}

/** Resolves when the page has loaded `count` unread messages, whether or not it shows them. */
function waitForUnreadCount(page, count) {
  const countUnread = async () => {
    const { store } = await import("/store.js");
    return store.conversations.reduce((sum, { unread_count }) => sum + unread_count, 0);
  };
  return waitUntil(async () => assert.equal(await page.evaluate(countUnread), count));
}

async function readDraft(page, name) {
  return (await page.callMethod("conversation.list")).find((row) => row.name === name).draft;
}

/** Reloads `page`, and returns a function that withholds its later calls of `method` until `release` is called. */
async function interceptCalls(page) {
  let [heldMethod, heldCalls] = [undefined, []];
  await page.routeWebSocket(/rpc/, (socket) => {
    const server = socket.connectToServer();
    socket.onMessage((text) =>
      JSON.parse(text).method === heldMethod ? heldCalls.push(() => server.send(text)) : server.send(text),
    );
  });
  await page.reload();
  return (method) => {
    [heldMethod, heldCalls] = [method, []];
    const release = () => {
      heldMethod = undefined;
      for (const send of heldCalls) send();
    };
    return { release, waitForCall: () => waitUntil(() => assert.ok(heldCalls.length > 0)) };
  };
}

describe("input", { concurrency: 4 }, () => {
  test("a row opens although a message arrives in it between press and release", async (t) => {
    const { alice, bob } = await createContacts();
    const page = await openUnlockedApp(t, alice.directory);
    await page.findRow("Bob").hover();
    await page.mouse.down();
    await bob.run("send", "Alice", "Where now?");
    await waitForUnreadCount(page, 1);
    await page.mouse.up();
    await page.keyboard.type("Don't cross the bridge\n");
    await page.findMessage("the bridge").getByRole("img", { name: "Sent" }).waitFor();
    assert.deepEqual(listTexts(await bob.run("receive")), ["Don't cross the bridge"]);
  });

  test("neither a message nor a notice moves the row under the pointer", async (t) => {
    const { alice, bob } = await createTeam();
    const page = await openUnlockedApp(t, alice.directory);
    await page.findRow("Dave").hover();
    const bounds = await page.findRow("Dave").boundingBox();
    await bob.run("send", "Alice", "news");
    await page.findRow("Bob").getByText("news").waitFor();
    assert.deepEqual(await listRowNames(page), ["Dave", "Carol", "Bob"]);
    await page.evaluate(async () => {
      const { store, storeEvents } = await import("/store.js");
      store.status.has_recovery_code = false;
      storeEvents.dispatchEvent(new Event("change"));
    });
    assert.deepEqual(await page.findRow("Dave").boundingBox(), bounds);
    await page.mouse.down();
    await page.mouse.up();
    await findField(page, "Dave").hover();
    await waitUntil(async () => assert.deepEqual(await listRowNames(page), ["Bob", "Dave", "Carol"]));
  });

  test("sending does not reorder the list under the shortcuts", async (t) => {
    const page = await openUnlockedApp(t, (await createTeam()).alice.directory);
    await page.mouse.move(700, 300);
    for (const name of ["Dave", "Carol", "Bob"]) {
      await page.keyboard.press("Alt+ArrowDown");
      assert.equal(await findField(page, name).count(), 1);
      await page.keyboard.type(`for ${name}\n`);
      await page.findRow(name).getByText(`for ${name}`).waitFor();
    }
    await page.keyboard.press("Escape");
    await page.getByRole("searchbox").focus();
    await waitUntil(async () => assert.deepEqual(await listRowNames(page), ["Bob", "Carol", "Dave"]));
  });

  test("a cancelled file is never queued, and holds up no text", async (t) => {
    const [{ alice, bob }, proxy] = await Promise.all([createTeam(), startProxy(t, false)]);
    await alice.run("proxy", "set", proxy.address);
    const page = await openUnlockedApp(t, alice.directory);
    const answeredMethods = [];
    page.on("websocket", (socket) => {
      const methods = new Map();
      socket.on("framesent", ({ payload }) => methods.set(JSON.parse(payload).id, JSON.parse(payload).method));
      socket.on("framereceived", ({ payload }) => answeredMethods.push(methods.get(JSON.parse(payload).id)));
    });
    await page.reload();
    await page.findRow("Carol").click();
    await page.attachFile("large.bin", "application/octet-stream", Buffer.alloc(3 << 20));
    await page.getByRole("dialog").getByRole("button", { name: "Send" }).click();
    await page.waitForText("Fetching tokens");
    await page.clickButton("Cancel");
    await page.findRow("Bob").click();
    await page.sendText("urgent");
    await page.findMessage("urgent").getByRole("img", { name: "Waiting to be sent" }).waitFor();
    const describeHistory = async () => (await alice.run("history")).map(({ text, file }) => text ?? file.name);
    assert.deepEqual(await describeHistory(), ["urgent"]);
    proxy.setOnline(true);
    await waitUntil(() => assert.ok(answeredMethods.includes("file.prepare")));
    await page.findMessage("urgent").getByRole("img", { name: "Sent" }).waitFor();
    assert.deepEqual(await describeHistory(), ["urgent"]);
    assert.deepEqual(listTexts(await bob.run("receive")), ["urgent"]);
  });

  test("a form offers no way out while it commits, and a field keeps its text until that is stored", async (t) => {
    const { alice } = await createContacts();
    const page = await openUnlockedApp(t, alice.directory);
    const holdCalls = await interceptCalls(page);
    await page.findRow("Bob").click();
    const rename = holdCalls("contact.rename");
    await page.selectMenuItem("Conversation options", "Rename");
    await page.getByRole("textbox", { name: "Name" }).fill("Robert");
    await page.clickButton("Save");
    await rename.waitForCall();
    for (let count = 0; count < 3; count++) await page.keyboard.press("Escape");
    assert.deepEqual(await page.getByRole("dialog").getByRole("button").allTextContents(), ["Save"]);
    rename.release();

    const send = holdCalls("send");
    await findField(page, "Robert").fill("first");
    await page.keyboard.press("Enter");
    await send.waitForCall();
    await page.keyboard.press("Enter");
    assert.equal(await findField(page, "Robert").inputValue(), "first");
    await page.keyboard.type("second");
    await waitUntil(async () => assert.equal(await readDraft(page, "Robert"), "first\nsecond"));
    await page.keyboard.press("Control+Shift+L");
    await page.waitForText("Discard the unsaved text?");
    await page.checkScreen("unsaved text");
    await page.clickButton("Cancel");
    send.release();
    await waitUntil(async () => assert.equal(await readDraft(page, "Robert"), "second"));
    assert.equal(await findField(page, "Robert").inputValue(), "second");
    assert.deepEqual(listTexts(await alice.run("history")), ["first"]);
  });

  test("a draft survives a reload, a lock and a kill, encrypted and in no backup", async (t) => {
    const { alice } = await createContacts();
    const { url, program } = await startApp(t, alice.directory);
    let page = await openPage(t, url);
    await page.unlockApp();
    await page.findRow("Bob").click();
    await page.keyboard.type("meet at the mill");
    await waitUntil(async () => assert.equal(await readDraft(page, "Bob"), "meet at the mill"));
    await page.reload();
    await page.findRow("Bob").getByText("Draft: meet at the mill").click();
    await page.keyboard.type(" at noon");
    await page.keyboard.press("Control+Shift+L");
    await page.waitForText("Gullwing is locked");
    assert.deepEqual(await page.evaluate(() => [Object.keys(sessionStorage), localStorage.length]), [
      ["session-token"],
      0,
    ]);
    await program.kill();
    assert.ok(!fs.readFileSync(`${alice.directory}/client.db`).includes("the mill"));
    page = await openUnlockedApp(t, alice.directory);
    await page.findRow("Bob").click();
    assert.equal(await findField(page, "Bob").inputValue(), "meet at the mill at noon");

    const [backupPath, restoredDirectory] = [`${createDirectory()}/backup`, createDirectory()];
    await alice.run("backup", backupPath);
    await runCommand(restoredDirectory, ["restore", backupPath]);
    const restoredPage = await openApp(t, restoredDirectory);
    await restoredPage.getByLabel("Passphrase").waitFor();
    await restoredPage.callMethod("app.unlock", { passphrase: PASSPHRASE });
    assert.equal(await readDraft(restoredPage, "Bob"), null);

    await alice.run("history", "clear", "Bob");
    await waitUntil(async () => assert.equal(await findField(page, "Bob").inputValue(), ""));
    assert.equal(await readDraft(page, "Bob"), null);
  });

  test("a timer erases a draft once its conversation is closed", async (t) => {
    const { alice } = await createContacts();
    await alice.run("timer", "set", "Bob", "2");
    const page = await openUnlockedApp(t, alice.directory);
    await page.findRow("Bob").click();
    await page.keyboard.type("short-lived");
    await waitUntil(async () => assert.equal(await readDraft(page, "Bob"), "short-lived"));
    // The draft expires. The open field keeps it, and the next edit stores it again.
    await waitUntil(async () => assert.equal(await readDraft(page, "Bob"), null));
    await page.evaluate(async () => (await import("/store.js")).refreshStore());
    assert.equal(await findField(page, "Bob").inputValue(), "short-lived");
    await page.keyboard.type("!");
    await waitUntil(async () => assert.equal(await readDraft(page, "Bob"), "short-lived!"));
    await page.keyboard.press("Escape");
    await waitUntil(async () => assert.doesNotMatch(await page.content(), /short-lived/));
    assert.equal(await readDraft(page, "Bob"), null);
  });

  test("a removed member keeps the text that it was typing", async (t) => {
    const { alice, bob } = await createContacts();
    await alice.run("group", "create", "Convoy", "Bob");
    const page = await openUnlockedApp(t, bob.directory);
    await page.findRow("Convoy").click();
    await page.clickButton("Join group");
    await findField(page, "Convoy").fill("the road is");
    await alice.run("receive");
    await alice.run("group", "remove", "Convoy", "Bob");
    await page.waitForText("You are no longer in this group");
    await page.keyboard.type(" closed\n");
    assert.equal(await findField(page, "Convoy").inputValue(), "the road is closed");
    assert.equal(await page.getByRole("button", { name: "Send" }).count(), 0);
    await page.checkScreen("removed while typing");
  });

  test("a double click on Send starts no recording, and a refused file drops no other", async (t) => {
    const { alice } = await createContacts();
    const page = await openUnlockedApp(t, alice.directory, { permissions: ["microphone"] });
    await page.findRow("Bob").click();
    await page.keyboard.type("once");
    await page.getByRole("button", { name: "Send", exact: true }).click();
    await page.getByRole("button", { name: "Record a voice note" }).waitFor();
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
    assert.equal(await page.getByRole("dialog").count(), 0);

    const createFile = (name, length) => ({ name, mimeType: "application/pdf", buffer: Buffer.alloc(length) });
    await page.locator(".composer [type=file]").setInputFiles([createFile("a.pdf", 11 << 20), createFile("b.pdf", 9)]);
    await page.waitForText("larger than the limit");
    await page.clickButton("Close");
    await page.getByRole("dialog").getByText("b.pdf").waitFor();
  });
});
