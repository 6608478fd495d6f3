import assert from "node:assert/strict";
import { test } from "node:test";

import { openUnlockedApp, PHONE, waitUntil } from "./browser.js";
import { createContacts, createUser, createVoucher, readVoucher } from "./programs.js";

test("two users exchange links, write, verify each other and see each state", async (t) => {
  const users = await Promise.all([createUser(), createUser()]);
  const [alice, bob] = await Promise.all(users.map((user) => openUnlockedApp(t, user.directory)));
  await bob.selectMenuItem("New conversation", "Your link");
  const link = await bob.locator(".link-text").textContent();
  await bob.checkScreen("own link");
  await bob.keyboard.press("Escape");

  await alice.selectMenuItem("New conversation", "Add contact");
  await alice.getByLabel("Name").fill(" Bob ");
  await alice.getByLabel("Their link").fill(link.slice(0, -5));
  await alice.clickButton("Add");
  await alice.waitForText("not a link of this network");
  await alice.checkScreen("add contact");
  await alice.getByLabel("Their link").fill(`Here it is: ${link}\nSee you`);
  await alice.clickButton("Add");
  await alice.waitForText("Only you and Bob can read");
  await alice.checkScreen("empty conversation");
  await alice.sendText("Hello, it is Alice");
  await alice.findMessage("Hello").getByRole("img", { name: "Sent, not yet confirmed" }).waitFor();

  await bob.findRow("Unknown").getByRole("img", { name: "1 unread message" }).waitFor();
  assert.equal(await bob.title(), "(1) Gullwing");
  await bob.findRow("Unknown").click();
  await bob.waitForText("not in your contacts");
  await bob.checkScreen("stranger");
  await waitUntil(async () => assert.equal(await bob.title(), "Gullwing"));
  await bob.clickButton("Add to contacts");
  await bob.getByLabel("Name").fill("Alice");
  await bob.keyboard.press("Enter");
  await bob.getByRole("textbox", { name: "Message to Alice" }).waitFor();
  await bob.sendText("Hello back");
  await alice.findMessage("Hello back").waitFor();
  await alice.findMessage("it is Alice").getByRole("img", { name: "Delivered" }).waitFor();
  await bob.findMessage("Hello back").getByRole("img", { name: "Delivered" }).waitFor();

  const numbers = [];
  for (const page of [alice, bob]) {
    await page.clickButton("Verify");
    numbers.push(await page.locator(".safety-number").textContent());
  }
  assert.match(numbers[0], /^(\d{5} ){12}$/);
  assert.equal(numbers[0], numbers[1]);
  await alice.checkScreen("safety number");
  await alice.clickButton("They match");
  await alice.clickButton("Done");
  await alice.getByText("Verified", { exact: true }).waitFor();

  // Adding a link under an existing name would redirect that contact's messages.
  await alice.selectMenuItem("New conversation", "Add contact");
  await alice.getByLabel("Name").fill("Bob\u200b");
  await alice.getByLabel("Their link").fill(users[0].link);
  await alice.clickButton("Add");
  await alice.waitForText("You already have a contact or group with this name");
  assert.equal((await users[0].run("contact", "list"))[0].link, link);
});

test("shows received markup and right-to-left text as text, also on a phone", async (t) => {
  const { alice, bob } = await createContacts();
  await alice.run("contact", "rename", "Bob", "<i>سلمى</i>");
  const markup = '<img src="/x" onerror="document.title=1"><a href="/y">link</a> http://127.0.0.1:1/';
  const texts = [markup, "وصلت القافلة إلى Camp 7 الساعة 14:30.", "\u202eoverride", "ى".repeat(32_000)];
  for (const text of texts) await bob.run("send", "Alice", text);
  const page = await openUnlockedApp(t, alice.directory, { viewport: PHONE });
  await page.findRow("<i>سلمى</i>").click();
  await page.clickButton("Read more");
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

  await page.findMessage("ىىى").getByRole("button").click();
  await page.getByRole("menuitem", { name: "Delete" }).click();
  await page.clickButton("Delete");
  await page.findMessage("ىىى").waitFor({ state: "detached" });
  await page.sendText("éé ".repeat(13_107) + "end");
  await page.waitForText("2 bytes too long");
  assert.equal((await page.getByRole("textbox").inputValue()).length, 39_324);
  await page.sendText("دریافت شد، ممنون!");
  await page.findMessage("ممنون").waitFor();
  await page.evaluate(() => (document.dir = "rtl"));
  await page.checkScreen("right to left");
  const [sent, received] = await Promise.all(
    [".sent .bubble", ".received .bubble"].map((selector) => page.locator(selector).last().boundingBox()),
  );
  assert.ok(sent.x < received.x);
  await page.clickButton("Back");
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
  await page.findMessage("number 229").waitFor();
  assert.deepEqual(
    (await alice.run("history")).map((message) => message.text),
    texts,
  );
  assert.deepEqual(await page.locator(".bubble-text").allTextContents(), texts.slice(-100));
  await waitUntil(async () => {
    await page.getByRole("region", { name: "Messages" }).evaluate((element) => element.scrollBy(0, -600));
    assert.equal(await page.locator(".bubble-text").first().textContent(), "number 0");
  });
  await page.clickButton("Go to the newest message");
  await page.findMessage("number 229").waitFor();

  await page.keyboard.press("Control+K");
  await page.keyboard.type("no such text");
  await page.waitForText("No results");
  await page.keyboard.press("Escape");
  await page.keyboard.type("CAFE n");
  await page.locator("mark", { hasText: "Café N" }).waitFor();
  await page.keyboard.press("ArrowDown");
  await page.keyboard.press("Enter");
  await page.locator(".is-highlighted", { hasText: "Café Nord" }).waitFor();
  await page.checkScreen("search");
  assert.deepEqual(
    (await alice.run("history", "--search", "cafe")).map((message) => message.text),
    [texts[7]],
  );

  await page.selectMenuItem("Conversation options", "Delete all messages");
  await page.clickButton("Delete");
  await page.waitForText("No results");
  assert.deepEqual(await alice.run("history"), []);
});

test("warns of few tokens, keeps a message that it cannot pay for, and sends it with a new voucher", async (t) => {
  const { alice, bob } = await createContacts({ voucher: await createVoucher(1) });
  const page = await openUnlockedApp(t, alice.directory);
  await page.waitForText("1 token left");
  await page.findRow("Bob").click();
  await page.sendText("paid");
  await page.findMessage("paid").getByRole("img", { name: "Sent" }).waitFor();
  await page.sendText("second");
  await page.findMessage("second").getByRole("img", { name: "Not sent" }).waitFor();
  await page.checkScreen("no tokens");
  await page.clickButton("Add voucher");
  await page.getByRole("textbox", { name: "Voucher" }).fill(readVoucher());
  await page.clickButton("Add");
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await page.clickButton("Try again");
  await page.findMessage("second").getByRole("img", { name: "Sent, not yet confirmed" }).waitFor();
  assert.deepEqual(
    (await bob.run("receive")).map((message) => message.text),
    ["paid", "second"],
  );
});
