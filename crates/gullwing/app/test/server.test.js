import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import http from "node:http";
import net from "node:net";
import { test } from "node:test";
import { fileURLToPath } from "node:url";

import { chromium } from "playwright-core";

import { openApp, openPage, startApp, waitUntil } from "./browser.js";
import { createDirectory, createUser, listTexts, PASSPHRASE, runCommand, startProgram } from "./programs.js";

const UPGRADE_HEADERS = {
  connection: "upgrade",
  upgrade: "websocket",
  "sec-websocket-version": 13,
  "sec-websocket-key": "dGhlIHNhbXBsZSBub25jZQ==",
};

/** Returns the status, headers and text of the response of the server at `url`. */
function sendRequest(url, path, headers, body) {
  return new Promise((resolve, reject) => {
    const request = http.request({
      host: url.hostname,
      port: url.port,
      path,
      method: body === undefined ? "GET" : "POST",
      headers,
      agent: false,
    });
    request.on("response", async (response) =>
      resolve({
        status: response.statusCode,
        headers: response.headers,
        text: Buffer.concat(await response.toArray()).toString(),
      }),
    );
    request.on("upgrade", (response, socket) => resolve({ status: response.statusCode, socket: socket.destroy() }));
    request.on("error", reject).end(body);
  });
}

test("refuses another host, another origin, a wrong token and a reused launch code", async (t) => {
  const directory = createDirectory();
  const url = new URL((await startApp(t, directory)).url);
  const [code, { origin }] = [url.hash.slice(1), url];
  const getStatus = async (...request) => (await sendRequest(url, ...request)).status;
  assert.equal(url.hostname, "127.0.0.1");
  for (const name of ["app", "app/launch.html", "app/url"])
    assert.equal(fs.statSync(`${directory}/${name}`).mode & 0o077, 0);
  assert.equal(await getStatus("/", { host: `other.test:${url.port}` }), 421);
  assert.equal(await getStatus("/../Cargo.toml", { origin }), 404);
  assert.equal(await getStatus("/session", {}, code), 403);
  assert.equal(await getStatus("/session", { origin: "http://127.0.0.1:1" }, code), 403);
  assert.equal(await getStatus("/session", { origin }, ""), 401);
  assert.equal(await getStatus("/session", { origin }, "a".repeat(1000)), 413);
  const { text: token } = await sendRequest(url, "/session", { origin }, code);
  assert.equal(await getStatus("/session", { origin }, code), 401);

  const getUpgradeStatus = (headers) =>
    getStatus("/rpc", { ...UPGRADE_HEADERS, origin, "sec-websocket-protocol": `gullwing, ${token}`, ...headers });
  assert.equal(await getUpgradeStatus({}), 101);
  assert.equal(await getUpgradeStatus({ "sec-websocket-protocol": "gullwing" }), 401);
  assert.equal(await getUpgradeStatus({ "sec-websocket-protocol": `gullwing, ${code}` }), 401);
  assert.equal(await getUpgradeStatus({ origin: "http://other.test" }), 403);
  assert.equal(await getUpgradeStatus({ host: `other.test:${url.port}` }), 421);

  const { headers } = await sendRequest(url, "/", {});
  assert.match(headers["content-security-policy"], /^default-src 'none';.* frame-ancestors 'none'/);
  assert.equal(headers["cache-control"], "no-store");
  await (await openPage(t, url.href)).waitForText("This address has already been used");
});

test("a second command opens the running app, whose locked identity answers no call", async (t) => {
  const { directory } = await createUser();
  const first = await startApp(t, directory);
  await (await openPage(t, first.url)).waitForText("Gullwing is locked");
  const second = await startApp(t, directory);
  assert.equal(await second.program.exitCode, 0);
  const page = await openPage(t, second.url);
  await page.waitForText("Gullwing is locked");
  const otherOptionsProgram = startProgram(["--data-dir", directory, "--tcp-only", "ui", "--no-open"]);
  assert.equal(await otherOptionsProgram.exitCode, 1);
  const callHistory = async () => (await import("/rpc.js")).callMethod("history").catch((error) => error.code);
  assert.equal(await page.evaluate(callHistory), -32008);
});

test("starts a browser with its own profile and no secret in its arguments, and ends with it", async (t) => {
  const [directory, programDirectory] = [`${createDirectory()}/a #1`, createDirectory()];
  const script = `#!/bin/sh\nprintf '%s\\n' "$@" > "$0.new"; mv "$0.new" "$0.arguments"; until [ -e "$0.closed" ]; do sleep 0.1; done`;
  fs.writeFileSync(`${programDirectory}/chromium`, script, { mode: 0o700 });
  const program = startProgram(["--data-dir", directory, "ui"], { PATH: `${programDirectory}:${process.env.PATH}` });
  t.after(program.stop);
  const browserArguments = await waitUntil(() => fs.readFileSync(`${programDirectory}/chromium.arguments`, "utf8"));
  const [profileDirectory, pageUrl] = ["user-data-dir", "app"].map(
    (name) => new RegExp(`^--${name}=(.*)`, "m").exec(browserArguments)[1],
  );
  const [, url, code] = /url=(.*#(.*))"/.exec(fs.readFileSync(fileURLToPath(pageUrl), "utf8"));
  assert.ok(!browserArguments.includes(code));
  assert.equal(fs.statSync(profileDirectory).mode & 0o077, 0);
  await (await openPage(t, url)).waitForText("Welcome to Gullwing");
  fs.writeFileSync(`${programDirectory}/chromium.closed`, "");
  assert.equal(await program.exitCode, 0);
  assert.ok(!fs.existsSync(profileDirectory));
});

test("opens its window in a real Chromium, and ends with it", async (t) => {
  const [directory, programDirectory] = [createDirectory(), createDirectory()];
  // The test has no display, and may run as root.
  const options = "--headless --no-sandbox --disable-gpu --remote-debugging-port=0";
  const chromiumPath = execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  const script = `#!/bin/sh\nexec ${chromiumPath} ${options} "$@" 2>"$0.log"`;
  fs.writeFileSync(`${programDirectory}/chromium`, script, { mode: 0o700 });
  const program = startProgram(["--data-dir", directory, "ui"], { PATH: `${programDirectory}:${process.env.PATH}` });
  t.after(program.stop);
  const address = await waitUntil(
    () => /ws:\S+(?=\n)/.exec(fs.readFileSync(`${programDirectory}/chromium.log`, "utf8"))[0],
  );
  const browser = await chromium.connectOverCDP(address);
  await waitUntil(async () => {
    const pages = browser.contexts().flatMap((context) => context.pages());
    const texts = await Promise.all(pages.map((page) => page.locator("body").textContent()));
    assert.match(texts.join(), /Welcome to Gullwing/);
  });
  // The browser can exit before it responds.
  await (await browser.newBrowserCDPSession()).send("Browser.close").catch(() => {});
  assert.equal(await program.exitCode, 0);
});

test("the demo serves two contacts", async (t) => {
  const program = startProgram(["demo", "--ui", "--no-open"]);
  t.after(program.stop);
  const records = [JSON.parse(await program.readLine()), JSON.parse(await program.readLine())];
  const [alice, bob] = await Promise.all(
    ["Alice", "Bob"].map((name) => openPage(t, records.find((record) => record.name === name).url)),
  );
  await Promise.all([alice.findRow("Bob").click(), bob.findRow("Alice").click()]);
  await alice.sendText("Hello");
  await bob.findMessage("Hello").waitFor();
  assert.equal(await program.stop(), 0);
});

test("locks the identity after its last page is closed", async (t) => {
  const { directory } = await createUser();
  const page = await openApp(t, directory);
  await page.unlockApp();
  assert.ok(fs.existsSync(`${directory}/client.db-wal`));
  await page.goto("about:blank");
  await waitUntil(() => assert.ok(!fs.existsSync(`${directory}/client.db-wal`)));
  await (await openApp(t, directory)).waitForText("Gullwing is locked");
});

test("removes only its own files from the data directory, and a wipe removes those of a killed app", async (t) => {
  const { directory } = await createUser();
  fs.mkdirSync(`${directory}/app`);
  fs.writeFileSync(`${directory}/app/notes`, "");
  await (await startApp(t, directory)).program.stop();
  assert.deepEqual(fs.readdirSync(`${directory}/app`), ["notes"]);
  fs.rmSync(`${directory}/app/notes`);
  await (await startApp(t, directory)).program.kill();
  await runCommand(directory, ["wipe", "--yes"]);
  assert.ok(!fs.existsSync(directory));
});

test("idle connections do not keep the page from loading", async (t) => {
  const { url } = await startApp(t, createDirectory());
  const sockets = Array.from({ length: 300 }, () => net.connect(new URL(url).port, "127.0.0.1"));
  t.after(() => sockets.forEach((socket) => socket.destroy()));
  for (const socket of sockets) socket.on("error", () => {}).resume();
  await waitUntil(() => assert.ok(sockets.filter((socket) => !socket.destroyed).length <= 64));
  await (await openPage(t, url)).waitForText("Welcome to Gullwing");
});

test("a wipe ends the session of a restored identity, which has received nothing, and erases the proxy", async (t) => {
  const [user, sender, directory] = [await createUser(), await createUser(), createDirectory()];
  await user.run("backup", `${sender.directory}/backup`);
  await runCommand(directory, ["restore", `${sender.directory}/backup`]);
  const program = startProgram(["--data-dir", directory, "--tcp-only", "ui", "--no-open"]);
  t.after(program.stop);
  const page = await openPage(t, JSON.parse(await program.readLine()).url);
  await page.getByLabel("Passphrase").fill(PASSPHRASE);
  await page.clickButton("Unlock");
  await page.waitForText("What happened to your old device?");
  assert.equal((await page.callMethod("status")).is_connected, null);
  await runCommand(directory, ["wipe", "--yes"]);
  await page.waitForText("Welcome to Gullwing");
  assert.ok(!fs.existsSync(`${directory}/app/options`));
});

test("a wipe ends the session of an identity without contacts that the app has restored", async (t) => {
  const [user, sender, directory] = [await createUser(), await createUser(), createDirectory()];
  await user.run("backup", `${sender.directory}/backup`);
  await sender.run("contact", "add", "User", user.link);
  await sender.run("send", "User", "waiting");
  const page = await openApp(t, directory);
  await page.getByRole("button", { name: "Restore a backup" }).click();
  await page.getByLabel("Passphrase of the backup").fill(PASSPHRASE);
  await page.getByLabel("Backup file").setInputFiles(`${sender.directory}/backup`);
  await page.clickButton("Restore");
  await page.waitForText("What happened to your old device?");
  assert.equal((await page.callMethod("status")).is_connected, null);
  await runCommand(directory, ["wipe", "--yes"]);
  await page.waitForText("Welcome to Gullwing");
  assert.deepEqual(listTexts(await user.run("receive")), ["waiting"]);
});

test("an unreadable store can be erased, and a launch file is written once that is possible", async (t) => {
  const { directory } = await createUser();
  const { url } = await startApp(t, directory);
  fs.writeFileSync(`${directory}/client.db`, Buffer.alloc(8192));
  fs.rmSync(`${directory}/app/url`);
  fs.mkdirSync(`${directory}/app/url`);
  const page = await openPage(t, url);
  await page.clickButton("Erase everything");
  await page.clickButton("Erase now");
  await page.waitForText("Welcome to Gullwing");
  fs.rmdirSync(`${directory}/app/url`);
  const newUrl = await waitUntil(() => fs.readFileSync(`${directory}/app/url`, "utf8"));
  await (await openPage(t, newUrl)).waitForText("Welcome to Gullwing");
});
