import assert from "node:assert/strict";
import { test } from "node:test";

import {
  checkScreen,
  clickButton,
  findMessage,
  findRow,
  openUnlockedApp,
  PHONE,
  selectMenuItem,
  sendText,
  waitForText,
  waitUntil,
} from "./browser.js";
import { createContacts, createUser, createVoucher, readVoucher } from "./programs.js";

test("two users exchange links, write, verify each other and see each state", async (t) => {
  const users = await Promise.all([createUser(), createUser()]);
  const [alice, bob] = await Promise.all(users.map((user) => openUnlockedApp(t, user.directory)));
  await selectMenuItem(bob, "New conversation", "Your link");
  const link = await bob.locator(".link-text").textContent();
  await checkScreen(bob, "own link");
  await bob.keyboard.press("Escape");

  await selectMenuItem(alice, "New conversation", "Add contact");
  await alice.getByLabel("Name").fill(" Bob ");
  await alice.getByLabel("Their link").fill(link.slice(0, -5));
  await clickButton(alice, "Add");
  await waitForText(alice, "not a link of this network");
  await checkScreen(alice, "add contact");
  await alice.getByLabel("Their link").fill(`Here it is: ${link}\nSee you`);
  await clickButton(alice, "Add");
  await waitForText(alice, "Only you and Bob can read");
  await checkScreen(alice, "empty conversation");
  await sendText(alice, "Hello, it is Alice");
  await findMessage(alice, "Hello").getByRole("img", { name: "Sent, not yet confirmed" }).waitFor();

  await findRow(bob, "Unknown").getByRole("img", { name: "1 unread message" }).waitFor();
  assert.equal(await bob.title(), "(1) Gullwing");
  await findRow(bob, "Unknown").click();
  await waitForText(bob, "not in your contacts");
  await checkScreen(bob, "stranger");
  await waitUntil(async () => assert.equal(await bob.title(), "Gullwing"));
  await clickButton(bob, "Add to contacts");
  await bob.getByLabel("Name").fill("Alice");
  await bob.keyboard.press("Enter");
  await bob.getByRole("textbox", { name: "Message to Alice" }).waitFor();
  await sendText(bob, "Hello back");
  await findMessage(alice, "Hello back").waitFor();
  await findMessage(alice, "it is Alice").getByRole("img", { name: "Delivered" }).waitFor();
  await findMessage(bob, "Hello back").getByRole("img", { name: "Delivered" }).waitFor();

  const numbers = [];
  for (const page of [alice, bob]) {
    await clickButton(page, "Verify");
    numbers.push(await page.locator(".safety-number").textContent());
  }
  assert.match(numbers[0], /^(\d{5} ){12}$/);
  assert.equal(numbers[0], numbers[1]);
  await checkScreen(alice, "safety number");
  await clickButton(alice, "They match");
  await clickButton(alice, "Done");
  await alice.getByText("Verified", { exact: true }).waitFor();

  // Adding a link under an existing name would redirect that contact's messages.
  await selectMenuItem(alice, "New conversation", "Add contact");
  await alice.getByLabel("Name").fill("Bob\u200b");
  await alice.getByLabel("Their link").fill(users[0].link);
  await clickButton(alice, "Add");
  await waitForText(alice, "You already have a contact or group with this name");
  assert.equal((await users[0].run("contact", "list"))[0].link, link);
});

test("shows received markup and right-to-left text as text, also on a phone", async (t) => {
  const { alice, bob } = await createContacts();
  await alice.run("contact", "rename", "Bob", "<i>سلمى</i>");
  const markup = '<img src="/x" onerror="document.title=1"><a href="/y">link</a> http://127.0.0.1:1/';
  const texts = [markup, "وصلت القافلة إلى Camp 7 الساعة 14:30.", "\u202eoverride", "ى".repeat(32_000)];
  for (const text of texts) await bob.run("send", "Alice", text);
  const page = await openUnlockedApp(t, alice.directory, { viewport: PHONE });
  await findRow(page, "<i>سلمى</i>").click();
  await clickButton(page, "Read more");
  assert.deepEqual(await page.locator(".bubble-text").allTextContents(), texts);
  assert.equal(await page.locator(".messages :is(img, a), i").count(), 0);
  assert.ok(
    await page
      .locator(".bubble-text")
      .nth(1)
      .evaluate((element) => element.matches(":dir(rtl)")),
  );
  assert.ok(await page.getByRole("navigation").isHidden());
  await assert.rejects(
    page.evaluate(() => (document.body.innerHTML = "<b>markup</b>")),
    /TrustedHTML/,
  );

  await findMessage(page, "ىىى").getByRole("button").click();
  await page.getByRole("menuitem", { name: "Delete" }).click();
  await clickButton(page, "Delete");
  await findMessage(page, "ىىى").waitFor({ state: "detached" });
  await sendText(page, "éé ".repeat(13_107) + "end");
  await waitForText(page, "2 bytes too long");
  assert.equal((await page.getByRole("textbox").inputValue()).length, 39_324);
  await sendText(page, "دریافت شد، ممنون!");
  await findMessage(page, "ممنون").waitFor();
  await page.evaluate(() => (document.dir = "rtl"));
  await checkScreen(page, "right to left");
  const [sent, received] = await Promise.all(
    [".sent .bubble", ".received .bubble"].map((selector) => page.locator(selector).last().boundingBox()),
  );
  assert.ok(sent.x < received.x);
  await clickButton(page, "Back");
  await page.getByRole("navigation").waitFor();
});

test("keeps the order of quick messages, pages through them and finds one with the keyboard", async (t) => {
  const { alice } = await createContacts();
  const page = await openUnlockedApp(t, alice.directory);
  await page.keyboard.press("Alt+ArrowDown");
  const texts = Array.from({ length: 230 }, (_, index) => (index === 7 ? "Meet at the Café Nord" : `number ${index}`));
  await page.evaluate((texts) => {
    for (const text of texts) {
      document.activeElement.value = text;
      document.activeElement.dispatchEvent(new KeyboardEvent("keydown", { key: "Enter" }));
    }
  }, texts);
  await findMessage(page, "number 229").waitFor();
  assert.deepEqual(
    (await alice.run("history")).map((message) => message.text),
    texts,
  );
  assert.deepEqual(await page.locator(".bubble-text").allTextContents(), texts.slice(-100));
  await waitUntil(async () => {
    await page.getByRole("region", { name: "Messages" }).evaluate((element) => element.scrollBy(0, -600));
    assert.equal(await page.locator(".bubble-text").first().textContent(), "number 0");
  });
  await clickButton(page, "Go to the newest message");
  await findMessage(page, "number 229").waitFor();

  await page.keyboard.press("Control+K");
  await page.keyboard.type("no such text");
  await waitForText(page, "No results");
  await page.keyboard.press("Escape");
  await page.keyboard.type("CAFE n");
  await page.locator("mark", { hasText: "Café N" }).waitFor();
  await page.keyboard.press("ArrowDown");
  await page.keyboard.press("Enter");
  await page.locator(".is-highlighted", { hasText: "Café Nord" }).waitFor();
  await checkScreen(page, "search");
  assert.deepEqual(
    (await alice.run("history", "--search", "cafe")).map((message) => message.text),
    [texts[7]],
  );

  await selectMenuItem(page, "Conversation options", "Delete all messages");
  await clickButton(page, "Delete");
  await waitForText(page, "No results");
  assert.deepEqual(await alice.run("history"), []);
});

test("warns of few tokens, keeps a message that it cannot pay for, and sends it with a new voucher", async (t) => {
  const { alice, bob } = await createContacts({ voucher: await createVoucher(1) });
  const page = await openUnlockedApp(t, alice.directory);
  await waitForText(page, "1 token left");
  await findRow(page, "Bob").click();
  await sendText(page, "paid");
  await findMessage(page, "paid").getByRole("img", { name: "Sent" }).waitFor();
  await sendText(page, "second");
  await findMessage(page, "second").getByRole("img", { name: "Not sent" }).waitFor();
  await checkScreen(page, "no tokens");
  await clickButton(page, "Add voucher");
  await page.getByRole("textbox", { name: "Voucher" }).fill(readVoucher());
  await clickButton(page, "Add");
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await clickButton(page, "Try again");
  await findMessage(page, "second").getByRole("img", { name: "Sent, not yet confirmed" }).waitFor();
  assert.deepEqual(
    (await bob.run("receive")).map((message) => message.text),
    ["paid", "second"],
  );
});
