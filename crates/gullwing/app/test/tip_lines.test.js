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
import { createUser, createVoucher } from "./programs.js";

test("a source without a voucher writes to a tip line, is answered and is blocked", async (t) => {
  const users = await Promise.all([createUser(), createUser({ voucher: null })]);
  const [desk, source] = await Promise.all(users.map((user) => openUnlockedApp(t, user.directory)));
  await clickButton(desk, "Tip lines");
  await checkScreen(desk, "no tip lines");
  await clickButton(desk, "Open a tip line");
  await desk.getByLabel("Name of the tip line").fill("Border desk");
  await desk.getByLabel("Voucher").fill(await createVoucher(20));
  await clickButton(desk, "Open");
  const link = await desk.locator(".link-text").textContent();
  await clickButton(desk, "Close");

  await selectMenuItem(source, "New conversation", "Add contact");
  await source.getByLabel("Name").fill("Newsroom");
  await source.getByLabel("Their link").fill(link);
  await clickButton(source, "Add");
  await sendText(source, "I have the ledgers");
  await findMessage(source, "ledgers").getByRole("img", { name: "Sent" }).waitFor();

  // A tip line is polled at random times, up to 71 s apart.
  await findRow(desk, "Unknown").getByRole("img", { name: "Tip line: Border desk" }).waitFor({ timeout: 120_000 });
  await checkScreen(desk, "tip lines");
  await findRow(desk, "Unknown").click();
  await sendText(desk, "Tell me more");
  await findMessage(source, "Tell me more").waitFor();

  await clickButton(desk, "Block");
  await clickButton(desk, "Block");
  await waitForText(desk, "Their messages are discarded");
  assert.equal(await desk.getByRole("textbox", { name: "Message to" }).count(), 0);
  await selectMenuItem(desk, "Conversation options", "Delete contact");
  await clickButton(desk, "Delete");
  await waitForText(desk, "No conversations yet");
  await clickButton(desk, "Tip lines");
  await clickButton(desk, "Close tip line");
  await clickButton(desk, "Close tip line");
  await waitForText(desk, "Closed.");
});
