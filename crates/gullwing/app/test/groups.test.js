import assert from "node:assert/strict";
import { test } from "node:test";

import { openUnlockedApp, waitUntil } from "./browser.js";
import { createContacts, createUser, listTexts } from "./programs.js";

test("a message written just after joining reaches every member once the administrator returns", async (t) => {
  const [{ alice, bob }, carol] = await Promise.all([createContacts(), createUser()]);
  await alice.run("contact", "add", "Carol", carol.link);
  await carol.run("contact", "add", "Alice", alice.link);
  await alice.run("group", "create", "Convoy", "Bob", "Carol");
  await carol.run("receive");
  await carol.run("group", "accept", "Convoy");
  await alice.run("receive");

  const page = await openUnlockedApp(t, bob.directory);
  await page.findRow("Convoy").click();
  await page.clickButton("Join group");
  await page.sendText("the bridge is mined");
  await page.findMessage("the bridge is mined").getByText("Waiting for the member list").waitFor();
  await page.checkScreen("message before the member list");
  await waitUntil(async () => {
    for (const user of [alice, carol]) await user.run("receive");
    for (const user of [alice, carol]) assert.deepEqual(listTexts(await user.run("history")), ["the bridge is mined"]);
  });
  await page.getByText("Waiting for the member list").waitFor({ state: "detached" });
  await page.findMessage("the bridge is mined").getByRole("button", { name: "Message options" }).click();
  await page.getByRole("menuitem", { name: "Details" }).click();
  assert.equal(await page.getByRole("dialog").getByRole("listitem").count(), 2);
});

test("keeps the confirmations of a removed member", async () => {
  const { alice, bob } = await createContacts();
  await alice.run("group", "create", "Convoy", "Bob");
  await bob.run("receive");
  await bob.run("group", "accept", "Convoy");
  await alice.run("receive");
  await alice.run("send", "Convoy", "alert");
  await bob.run("receive");
  await bob.run("send", "Convoy", "seen");
  await alice.run("receive");
  const readDelivery = async () =>
    (await alice.run("history")).find(({ text }) => text === "alert").recipients[0].delivery;
  assert.equal(await readDelivery(), "confirmed");
  await alice.run("group", "remove", "Convoy", "Bob");
  assert.equal(await readDelivery(), "confirmed");
});

test("invites the selected contact after another has taken over its name", async (t) => {
  const [{ alice }, carol, dave] = await Promise.all([createContacts(), createUser(), createUser()]);
  await alice.run("contact", "add", "Carol", carol.link);
  await alice.run("contact", "add", "Dave", dave.link);
  await alice.run("group", "create", "Convoy", "Bob");
  const page = await openUnlockedApp(t, alice.directory);
  await page.findRow("Convoy").click();
  await page.clickButton("Members");
  await page.clickButton("Add members");
  await page.getByRole("checkbox", { name: "Carol" }).check();
  await alice.run("contact", "rename", "Carol", "Caroline");
  await alice.run("contact", "rename", "Dave", "Carol");
  await page.clickButton("Invite");
  const members = await waitUntil(async () => {
    const { group } = (await page.callMethod("conversation.list")).find(({ name }) => name === "Convoy");
    assert.equal(group.members.length, 2);
    return group.members;
  });
  assert.ok(members.includes("Caroline"));
});

test("lists the user's own changes of timers and removal of a member, also after a reload", async (t) => {
  const { alice } = await createContacts();
  await alice.run("group", "create", "Convoy", "Bob");
  const page = await openUnlockedApp(t, alice.directory);
  await page.findRow("Bob").click();
  await page.selectMenuItem("Conversation options", "Disappearing messages");
  await page.getByLabel("8 hours").check();
  await page.clickButton("Save");
  await page.locator(".notice-line", { hasText: "You have set messages to disappear after 8 hours." }).waitFor();
  for (const method of ["timer.set", "timer.set"]) await page.callMethod(method, { name: "Convoy", seconds: 3600 });
  await page.callMethod("timer.clear", { name: "Convoy" });
  await page.callMethod("group.remove", { name: "Convoy", contact: "Bob" });
  await page.reload();
  await page.findRow("Convoy").click();
  await page.locator(".notice-line", { hasText: "You have removed" }).waitFor();
  await page.checkScreen("own notices");
  const lines = (await page.locator(".notice-line").allTextContents()).map((line) => line.replace(/\p{Cf}/gu, ""));
  assert.deepEqual(lines, [
    "You have set messages to disappear after 1 hour.",
    "You have turned off disappearing messages.",
    "You have removed Bob.",
  ]);
  // Programs that read the history expect a sender in each notice.
  assert.deepEqual(await alice.run("history"), []);
  await alice.run("history", "clear", "Convoy");
  assert.deepEqual(await page.callMethod("history", { contact: "Convoy" }), []);
});
