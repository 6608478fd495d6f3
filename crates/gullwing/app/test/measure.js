// The figures of docs/app.md. experiments/app-latency/measure runs this behind a slow link.

import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { openPage, openUnlockedApp, startApp } from "./browser.js";
import { createDirectory, createUser, readVoucher } from "./programs.js";

const USERS_PATH = `${process.env.TEST_DIRECTORY}/users.json`;
const MESSAGE_COUNT = 100_000;
const CONTACT_COUNT = 500;
const SAMPLE_COUNT = 300;
const SEND_INTERVAL_MS = 200;

function printPercentiles(label, durationsMs) {
  const sorted = durationsMs.toSorted((a, b) => a - b);
  const getPercentile = (fraction) => Math.round(sorted[Math.ceil(fraction * sorted.length) - 1]);
  console.log(
    `${label}: n=${sorted.length} p50=${getPercentile(0.5)} p99=${getPercentile(0.99)} max=${getPercentile(1)} ms`,
  );
}

/** Each batch of links comes from a new identity, because a client polls all its mailboxes. */
async function createLinks(t) {
  const links = [];
  while (links.length < CONTACT_COUNT) {
    const app = await startApp(t, (await createUser({ voucher: null })).directory);
    const page = await openPage(t, app.url);
    await page.unlockApp();
    for (let index = 0; index < 50; index++)
      links.push((await page.callMethod("mailbox.create", { name: `${index}` })).link);
    await app.program.stop();
  }
  return links;
}

/** Returns a user with a large store. Without a voucher, its messages to Alice fail at once and stay in the history. */
async function createLargeUser(t, aliceLink) {
  const [bob, links] = [await createUser({ voucher: null }), await createLinks(t)];
  const memoryDirectory = fs.mkdtempSync("/dev/shm/gullwing-");
  t.after(() => fs.rmSync(memoryDirectory, { recursive: true }));
  fs.cpSync(bob.directory, memoryDirectory, { recursive: true });
  const app = await startApp(t, memoryDirectory);
  const page = await openPage(t, app.url);
  await page.unlockApp();
  await page.callMethod("contact.add", { name: "Alice", link: aliceLink });
  await page.evaluate(async (count) => {
    const { callMethod } = await import("/rpc.js");
    const generateWord = () =>
      Math.random()
        .toString(36)
        .slice(2, 4 + 6 * Math.random());
    const sendMessages = async () => {
      while (count-- > 0) {
        const text = Array.from({ length: 1 + 30 * Math.random() }, generateWord).join(" ");
        await callMethod("send", { name: "Alice", text }).catch(() => {});
      }
    };
    await Promise.all([sendMessages(), sendMessages()]);
  }, MESSAGE_COUNT);

  for (const [index, link] of links.entries()) await page.callMethod("contact.add", { name: `Contact ${index}`, link });
  await app.program.stop();
  const directory = createDirectory();
  fs.cpSync(memoryDirectory, directory, { recursive: true });
  return { directory, link: bob.link };
}

/** Returns the time from a click on the row of Alice to the frame after the one that has her messages. */
function measureOpening(page) {
  return page.findRow("Alice").evaluate(async (row) => {
    const startMs = performance.now();
    row.click();
    while (!document.querySelector(".message")) await new Promise(requestAnimationFrame);
    await new Promise(requestAnimationFrame);
    return performance.now() - startMs;
  });
}

const hasUsers = fs.existsSync(USERS_PATH);

test("population", { skip: hasUsers }, async (t) => {
  const alice = await createUser();
  const bob = await createLargeUser(t, alice.link);
  await alice.run("contact", "add", "Bob", bob.link);
  fs.writeFileSync(USERS_PATH, JSON.stringify({ alice, bob }));
});

test("latencies", { skip: !hasUsers }, async (t) => {
  const { alice, bob } = JSON.parse(fs.readFileSync(USERS_PATH, "utf8"));
  const [alicePage, bobPage] = [await openUnlockedApp(t, alice.directory), await openUnlockedApp(t, bob.directory)];
  await bobPage.callMethod("voucher.add", { code: readVoucher() });
  const openingDurations = [];
  for (let index = 0; index < 50; index++) {
    await bobPage.keyboard.press("Escape");
    await sleep(100);
    openingDurations.push(await measureOpening(bobPage));
  }
  printPercentiles("opening a conversation", openingDurations);

  await alicePage.findRow("Bob").click();
  await bobPage.evaluate(() => {
    window.latencies = new Map();
    const startMs = Date.now();
    const recordMessages = () => {
      for (const { textContent } of document.querySelectorAll(".received .bubble-text")) {
        if (Number(textContent) >= startMs && !window.latencies.has(textContent))
          window.latencies.set(textContent, Date.now() - Number(textContent));
      }
    };
    new MutationObserver(() => requestAnimationFrame(recordMessages)).observe(document.querySelector(".messages"), {
      childList: true,
    });
  });
  for (let index = 0; index < SAMPLE_COUNT; index++) {
    await alicePage.getByRole("textbox").evaluate((input) => {
      input.value = String(Date.now());
      input.dispatchEvent(new KeyboardEvent("keydown", { key: "Enter" }));
    });
    await sleep(2 * SEND_INTERVAL_MS * Math.random());
  }
  await bobPage.waitForFunction((count) => window.latencies.size === count, SAMPLE_COUNT);
  const latencies = await bobPage.evaluate(() => [...window.latencies.values()]);
  printPercentiles("from Enter to the recipient's screen", latencies);
  console.log(
    `slow messages: ${latencies.flatMap((latency, index) => (latency > 800 ? `#${index}=${latency}` : [])).join(" ")}`,
  );

  const fileDurations = [];
  for (let index = 0; index < 3; index++) {
    const name = `${Date.now()}.bin`;
    await alicePage
      .locator(".composer [type=file]")
      .setInputFiles({ name, mimeType: "application/octet-stream", buffer: randomBytes(2_000_000) });
    await alicePage.getByRole("dialog").getByRole("button", { name: "Send" }).click();
    const startMs = performance.now();
    await alicePage.getByRole("progressbar").waitFor();
    await bobPage.findMessage(name).waitFor();
    fileDurations.push(performance.now() - startMs);
  }
  printPercentiles("a file of 2 MB to the recipient's screen", fileDurations);

  for (const [label, method, parameters] of [
    ["listing the conversations", "conversation.list", {}],
    ["a search without a match", "history", { search: "no such text", limit: 30 }],
  ]) {
    const durations = [];
    for (let index = 0; index < 3; index++) {
      const startMs = performance.now();
      await bobPage.callMethod(method, parameters);
      durations.push(performance.now() - startMs);
    }
    printPercentiles(label, durations);
  }
});
