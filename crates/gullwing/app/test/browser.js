// The app in Chromium. Every page fails its test if it has an error, or requests anything but its own server.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { after } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import axe from "axe-core";
import { chromium } from "playwright-core";

import { createDirectory, PASSPHRASE, startProgram } from "./programs.js";

export const DESKTOP = { width: 1100, height: 720 };
export const PHONE = { width: 360, height: 740 };
export const TIMEOUT_MS = 60_000;

/** A call that does not match the program's methods. */
const PROTOCOL_ERROR = /"message":"(unknown method|invalid params: (unknown|missing|invalid type))/;

/** Each page has these as methods. */
const PAGE_METHODS = [
  attachFile,
  callMethod,
  checkScreen,
  clickButton,
  completeSetup,
  confirmSend,
  findMessage,
  findRow,
  selectMenuItem,
  sendText,
  unlockApp,
  waitForText,
];

const browser = await chromium.launch({
  executablePath: execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--use-fake-device-for-media-stream",
  ],
});
after(() => browser.close());

/**
 * @param {import("node:test").TestContext} test
 * @param {string} url
 * @param {import("playwright-core").BrowserContextOptions} [options]
 */
export async function openPage(test, url, options) {
  const context = await browser.newContext({ viewport: DESKTOP, locale: "en-GB", reducedMotion: "reduce", ...options });
  const [page, { origin }, faults] = [await context.newPage(), new URL(url), []];
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => faults.push(error.stack));
  page.on("console", (message) => /Content Security Policy/.test(message.text()) && faults.push(message.text()));
  page.on("request", (request) => new URL(request.url()).origin === origin || faults.push(request.url()));
  page.on("websocket", (socket) =>
    socket.on("framereceived", ({ payload }) => PROTOCOL_ERROR.test(payload) && faults.push(payload)),
  );
  test.after(async () => {
    await saveScreenshot(page, `last ${test.name}`);
    await context.close();
    assert.deepEqual(faults, []);
  });
  for (const method of PAGE_METHODS) page[method.name] = (...methodArguments) => method(page, ...methodArguments);
  await page.goto(url);
  return page;
}

/**
 * @param {import("node:test").TestContext} test
 * @param {string} directory
 */
export async function startApp(test, directory) {
  const program = startProgram(["--data-dir", directory, "ui", "--no-open"]);
  test.after(program.stop);
  return { program, url: JSON.parse(await program.readLine()).url };
}

/** Opens the app in `directory`, which by default is empty. */
export async function openApp(test, directory = createDirectory(), options = {}) {
  return openPage(test, (await startApp(test, directory)).url, options);
}

/** Opens the app of the identity in `directory`, and unlocks it. */
export async function openUnlockedApp(test, directory, options) {
  const page = await openApp(test, directory, options);
  await unlockApp(page);
  return page;
}

async function unlockApp(page, passphrase = PASSPHRASE) {
  await page.getByLabel("Passphrase", { exact: true }).fill(passphrase);
  await clickButton(page, "Unlock");
  await page.getByRole("navigation").waitFor();
}

/** Clicks the button with `name` in the topmost dialog, or else in the page. */
async function clickButton(page, name) {
  // A dialog can close at any time, so each attempt selects the scope again.
  const dialogs = page.getByRole("dialog");
  const scope = dialogs.last().or(page.locator("body").filter({ hasNot: dialogs }));
  await scope.getByRole("button", { name, exact: true }).last().click();
}

async function selectMenuItem(page, menuName, itemName) {
  await clickButton(page, menuName);
  await page.getByRole("menuitem", { name: itemName, exact: true }).click();
}

function findRow(page, name) {
  return page.locator(".row").filter({ has: page.locator(".row-name", { hasText: name }) });
}

function findMessage(page, text) {
  return page.locator(".message").filter({ hasText: text });
}

function waitForText(page, text) {
  return page.getByText(text).and(page.locator(":visible:not(.visually-hidden)")).first().waitFor();
}

async function sendText(page, text) {
  await page.getByRole("textbox", { name: "Message to" }).fill(text);
  await page.keyboard.press("Enter");
}

/** Calls `check` until it does not throw. */
export async function waitUntil(check) {
  const deadline = Date.now() + TIMEOUT_MS;
  for (;;) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
      await sleep(100);
    }
  }
}

async function saveScreenshot(page, name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) fs.writeFileSync(`${directory}/${name.replace(/\W+/g, "-")}.png`, await page.screenshot());
}

/** Checks the current screen with axe-core, light at a desktop's width and dark at a phone's. Nothing may be too wide. */
async function checkScreen(page, name) {
  const viewport = page.viewportSize();
  if (!(await page.evaluate(() => "axe" in window))) await page.evaluate(axe.source);
  for (const [colorScheme, size] of [
    ["dark", PHONE],
    ["light", DESKTOP],
  ]) {
    await page.emulateMedia({ colorScheme });
    await page.setViewportSize(size);
    await saveScreenshot(page, `${name} ${colorScheme}`);
    const faults = await page.evaluate(async () => {
      // A phone shows the view without the sidebar, which has the top heading.
      const rules = { "page-has-heading-one": { enabled: false }, "landmark-one-main": { enabled: false } };
      const { violations } = await window.axe.run({ preload: false, rules });
      const containers = [...document.querySelectorAll("body, .screen, .dialog, .page-scroller, .messages, .bar")];
      return [
        ...violations.flatMap(({ id, nodes }) => nodes.map((node) => `${id}: ${node.html} ${node.failureSummary}`)),
        ...containers
          .filter((element) => element.scrollWidth > element.clientWidth)
          .map((element) => `too wide: ${element.className}`),
      ];
    });
    assert.deepEqual(faults, [], `${name}, ${colorScheme}`);
  }
  await page.setViewportSize(viewport);
}

/** Calls a method of the program over the connection of `page`. */
function callMethod(page, method, parameters) {
  return page.evaluate(async (call) => (await import("/rpc.js")).callMethod(...call), [method, parameters]);
}

async function attachFile(page, name, mimeType, buffer) {
  const [chooser] = await Promise.all([page.waitForEvent("filechooser"), clickButton(page, "Send a photo or file")]);
  await chooser.setFiles({ name, mimeType, buffer });
}

async function confirmSend(page) {
  await page.getByRole("dialog").getByRole("button", { name: "Send" }).click();
  await page.getByRole("dialog").waitFor({ state: "detached" });
}

/** Answers the last screens of a new identity: the passphrase and the recovery code, which it returns. */
async function completeSetup(page) {
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await page.getByLabel("Repeat the passphrase").fill(PASSPHRASE);
  await clickButton(page, "Continue");
  await waitForText(page, "Write down your recovery code");
  const code = (await page.getByRole("listitem").allTextContents()).join(" ");
  await clickButton(page, "I have written it down");
  await page.getByLabel("Recovery code").fill(code);
  await clickButton(page, "Continue");
  return code;
}
