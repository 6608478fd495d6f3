import assert from "node:assert/strict";
import { test } from "node:test";

import {
  checkScreen,
  clickButton,
  findMessage,
  findRow,
  openUnlockedApp,
  selectMenuItem,
  sendText,
  waitForText,
} from "./browser.js";
import { createUser } from "./programs.js";

test("a team talks as a group, sees who has confirmed, and removes a member", async (t) => {
  const [gusta, amal, boris] = await Promise.all([createUser(), createUser(), createUser()]);
  for (const [name, user] of Object.entries({ Amal: amal, Boris: boris })) {
    await Promise.all([gusta.run("contact", "add", name, user.link), user.run("contact", "add", "Gusta", gusta.link)]);
  }
  const [administrator, amalPage, borisPage] = await Promise.all(
    [gusta, amal, boris].map((user) => openUnlockedApp(t, user.directory)),
  );
  await selectMenuItem(administrator, "New conversation", "New group");
  await administrator.getByLabel("Name of the group").fill("Field team");
  await clickButton(administrator, "Create");
  await waitForText(administrator, "Choose at least one contact.");
  await administrator.getByRole("checkbox", { name: "Amal" }).check();
  await checkScreen(administrator, "new group");
  await clickButton(administrator, "Create");
  await waitForText(administrator, "1 member · 1 invited");
  await clickButton(administrator, "Members");
  await clickButton(administrator, "Add members");
  await administrator.getByRole("checkbox", { name: "Boris" }).check();
  await clickButton(administrator, "Invite");
  await administrator.getByRole("button", { name: "Options for Boris" }).waitFor();
  await checkScreen(administrator, "members");
  await clickButton(administrator, "Close");

  await findRow(amalPage, "Field team").click();
  await waitForText(amalPage, "Gusta invites you to this group");
  await checkScreen(amalPage, "group invitation");
  await findRow(borisPage, "Field team").click();
  await Promise.all([amalPage, borisPage].map((page) => clickButton(page, "Join group")));
  await Promise.all([administrator, amalPage, borisPage].map((page) => waitForText(page, "3 members")));
  await selectMenuItem(amalPage, "Conversation options", "Delivery confirmations");
  await amalPage.getByLabel("At once").check();
  await clickButton(amalPage, "Save");
  await sendText(borisPage, "The road is closed");
  await findMessage(amalPage, "road is closed").getByText("Boris (not a contact)").waitFor();
  await waitForText(borisPage, "2 of 2 confirmed");
  assert.ok((await amal.run("group", "show"))[0].confirms_immediately);
  assert.equal(await amalPage.locator(".row").count(), 2);

  await clickButton(borisPage, "Lock");
  await waitForText(borisPage, "Gullwing is locked");
  await sendText(administrator, "Everyone report in");
  await waitForText(administrator, "1 of 2 confirmed. Not yet: Boris");
  await checkScreen(administrator, "group");
  await clickButton(administrator, "1 of 2 confirmed. Not yet: Boris");
  await checkScreen(administrator, "group details");
  await clickButton(administrator, "Close");

  await clickButton(administrator, "Members");
  await selectMenuItem(administrator, "Options for Boris", "Remove");
  await clickButton(administrator, "Remove");
  await waitForText(amalPage, "Left or removed: Boris");
  await sendText(amalPage, "after the removal");
  await waitForText(amalPage, "1 of 1 confirmed");
  const texts = (await boris.run("receive", "--no-wait")).map((record) => record.text ?? record.notice?.type);
  assert.ok(texts.includes("removed_from_group") && !texts.includes("after the removal"), String(texts));

  await selectMenuItem(amalPage, "Conversation options", "Leave group");
  await clickButton(amalPage, "Leave group");
  await amalPage.getByRole("dialog").waitFor({ state: "detached" });
  await clickButton(amalPage, "Delete group");
  await clickButton(amalPage, "Delete");
  await findRow(amalPage, "Field team").waitFor({ state: "detached" });
});
