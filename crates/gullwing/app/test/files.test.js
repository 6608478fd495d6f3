import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { describe, test } from "node:test";

import { openUnlockedApp, waitUntil } from "./browser.js";
import { createContacts, createDirectory, createUser, createVoucher } from "./programs.js";

const PLACE = "GPS 12.3456N 65.4321E";

/** Returns a JPEG of 3,000 × 2,000 pixels, whose Exif segment has `PLACE` and says to rotate it by 90°. */
async function createPhoto(page) {
  const bytes = await page.evaluate(async () => {
    const context = new OffscreenCanvas(3000, 2000).getContext("2d");
    context.fillStyle = "teal";
    context.fillRect(0, 0, 1500, 2000);
    return [...new Uint8Array(await (await context.canvas.convertToBlob({ type: "image/jpeg" })).arrayBuffer())];
  });
  const orientation = Buffer.from("4d4d002a00000008000101120003000000010006000000000000", "hex");
  const exif = Buffer.concat([Buffer.from("Exif\0\0"), orientation, Buffer.from(PLACE)]);
  return Buffer.concat([Buffer.from([0xff, 0xd8, 0xff, 0xe1, 0, exif.length + 2]), exif, Buffer.from(bytes.slice(2))]);
}

async function downloadFile(page) {
  const [download] = await Promise.all([page.waitForEvent("download"), page.clickButton("Save file")]);
  return { name: download.suggestedFilename(), content: fs.readFileSync(await download.path()) };
}

describe("files", { concurrency: true }, () => {
  test("sends a photo without its metadata, a document intact and a voice note", async (t) => {
    const { alice, bob } = await createContacts();
    const [page, bobPage] = await Promise.all([
      openUnlockedApp(t, alice.directory, { permissions: ["microphone"] }),
      openUnlockedApp(t, bob.directory),
    ]);
    await Promise.all([page.findRow("Bob").click(), bobPage.findRow("Alice").click()]);
    await page.attachFile("IMG_20270110.jpg", "image/jpeg", await createPhoto(page));
    await page.waitForText(/This costs \d+ tokens/);
    await page.checkScreen("send photo");
    await page.confirmSend();
    const image = bobPage.locator(".photo img");
    await waitUntil(async () =>
      assert.deepEqual(await image.evaluate((image) => [image.naturalWidth, image.naturalHeight]), [1067, 1600]),
    );
    await image.click();
    await bobPage.checkScreen("viewer");
    const photo = await downloadFile(bobPage);
    assert.equal(photo.name, "photo.jpg");
    assert.ok(!photo.content.includes(PLACE) && !photo.content.includes("Exif"));
    await bobPage.clickButton("Close");

    const content = randomBytes(150_000);
    await page.attachFile("ledger 2027.pdf", "application/pdf", content);
    await page.waitForText("hidden details can reveal");
    await page.confirmSend();
    await bobPage.findMessage("ledger 2027.pdf").waitFor();
    assert.deepEqual(await downloadFile(bobPage), { name: "ledger 2027.pdf", content });

    await page.clickButton("Record a voice note");
    await page.waitForText("00:02");
    await page.checkScreen("recording");
    await page.clickButton("Stop recording");
    await page.confirmSend();
    await bobPage.findMessage("Voice note").waitFor();
    await bobPage.checkScreen("files");
    await bobPage.clickButton("Play");
    await bobPage.waitForFunction(() => document.querySelector("audio")?.currentTime > 1);
  });

  test("refuses a file past a limit for no token, and renders no file of a stranger by itself", async (t) => {
    const [alice, stranger, directory] = [
      ...(await Promise.all([createUser({ voucher: await createVoucher(100) }), createUser()])),
      createDirectory(),
    ];
    const page = await openUnlockedApp(t, alice.directory);
    await stranger.run("contact", "add", "Alice", alice.link);
    fs.writeFileSync(`${directory}/a.jpg`, await createPhoto(page));
    fs.writeFileSync(`${directory}/b.svg`, '<svg xmlns="http://www.w3.org/2000/svg" onload="document.title=1"/>');
    for (const name of ["a.jpg", "b.svg"]) await stranger.run("send", "Alice", "--file", `${directory}/${name}`);
    await page.findRow("Unknown").click();
    await page.findMessage("b.svg").getByRole("button", { name: "Save file" }).waitFor();
    assert.equal(await page.locator(".messages img").count(), 0);
    await page.clickButton("Show photo");
    await page.waitForFunction(() => document.querySelector(".photo img").naturalWidth > 0);

    await page.attachFile("large.bin", "application/octet-stream", Buffer.alloc((10 << 20) + 1));
    await page.waitForText("larger than the limit");
    await page.clickButton("Close");
    await page.attachFile("costly.bin", "application/octet-stream", Buffer.alloc(200_000));
    await page.getByRole("dialog").getByRole("button", { name: "Send" }).click();
    await page.waitForText("too few tokens for this file");
    assert.equal((await alice.run("status"))[0].available_count, 100);

    const [{ id, from }] = await alice.run("history");
    await assert.rejects(page.callMethod("history.export", { id, path: `${directory}/copy` }), /cannot name a path/);
    for (const file of [{ path: `${directory}/b.svg` }, [`${directory}/b.svg`, null, null, null]]) {
      await assert.rejects(page.callMethod("send", { name: from, file }), /cannot name a path/);
    }
  });

  test("messages disappear from both pages, and a wipe needs no passphrase", async (t) => {
    const { alice, bob } = await createContacts();
    const [page, bobPage] = await Promise.all([alice, bob].map((user) => openUnlockedApp(t, user.directory)));
    await Promise.all([page.findRow("Bob").click(), bobPage.findRow("Alice").click()]);
    await page.selectMenuItem("Conversation options", "Disappearing messages");
    await page.getByLabel("8 hours").check();
    await page.checkScreen("timer");
    await page.clickButton("Save");
    await bobPage.waitForText("Alice has set messages to disappear after 8 hours.");
    await bob.run("timer", "set", "Alice", "10");
    await page.getByRole("img", { name: "Messages disappear after 10 seconds" }).waitFor();
    await page.sendText("short-lived");
    await bobPage.findMessage("short-lived").getByRole("img", { name: "Disappears" }).waitFor();
    for (const side of [page, bobPage])
      await waitUntil(async () => assert.doesNotMatch(await side.content(), /short-lived/));

    await page.clickButton("Lock");
    await page.waitForText("Gullwing is locked");
    await bobPage.clickButton("Settings");
    for (const [side, { directory }] of [
      [page, alice],
      [bobPage, bob],
    ]) {
      await side.clickButton("Erase everything");
      await side.checkScreen("wipe");
      await side.clickButton("Erase now");
      await side.waitForText("Welcome to Gullwing");
      assert.deepEqual(fs.readdirSync(directory), ["app"]);
    }
  });
});
