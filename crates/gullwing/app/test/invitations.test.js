import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";

import { openApp, openUnlockedApp } from "./browser.js";
import { createUser, createVoucher } from "./programs.js";

test("a newcomer joins by a picture of an invitation, and its second user is refused", async (t) => {
  const [gusta, other] = await Promise.all([createUser(), createUser()]);
  const inviter = await openUnlockedApp(t, gusta.directory);
  await inviter.selectMenuItem("New conversation", "Invite someone");
  await inviter.getByLabel("Name").fill("Amal");
  await inviter.getByLabel("Voucher").fill(await createVoucher(200));
  await inviter.clickButton("Create invitation");
  const picture = await inviter.getByRole("img", { name: "QR code" }).screenshot();
  await inviter.checkScreen("invitation");
  await inviter.clickButton("Close");

  const page = await openApp(t);
  await page.getByRole("button", { name: "Join with an invitation" }).click();
  await page.getByLabel("Invitation").fill(gusta.link);
  await page.getByLabel("Who invited you?").fill("Gusta");
  await page.clickButton("Continue");
  await page.waitForText("That is not an invitation.");
  await page.checkScreen("join");
  await page.clickButton("Scan a QR code");
  await page
    .getByLabel("picture of the code")
    .setInputFiles({ name: "other.png", mimeType: "image/png", buffer: await page.screenshot() });
  await page.waitForText("No QR code was found");
  // The decoding library fails an assertion on these 64 × 64 pixels.
  const base64 = fs.readFileSync("test/decoder-panic.gray", "base64");
  assert.deepEqual(await page.callMethod("app.decode_qr", { width: 64, base64 }), { text: null });
  await page.checkScreen("scanner");
  await page
    .getByLabel("picture of the code")
    .setInputFiles({ name: "code.png", mimeType: "image/png", buffer: picture });
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await page.clickButton("Continue");
  await page.completeSetup();
  await page.findRow("Gusta").click();
  await page.locator(".notice-line.warning", { hasText: "only they can see whether someone else used" }).waitFor();

  await inviter.findRow("Amal (not a contact)").click();
  await inviter.waitForText("Is this Amal?");
  await inviter.checkScreen("invitee");
  await inviter.clickButton("Accept");
  await inviter.getByRole("textbox", { name: "Message to Amal", exact: true }).waitFor();
  await inviter.sendText("Welcome");
  await page.findMessage("Welcome").waitFor();

  const otherPage = await openUnlockedApp(t, other.directory);
  await otherPage.evaluate(
    async (bytes) => {
      const [canvas, bitmap] = [
        document.createElement("canvas"),
        await createImageBitmap(new Blob([new Uint8Array(bytes)])),
      ];
      Object.assign(canvas, { width: 1280, height: 720 });
      const context = canvas.getContext("2d");
      context.rotate(0.05);
      setInterval(() => {
        context.fillStyle = "white";
        context.fillRect(-100, -100, 2000, 2000);
        context.drawImage(bitmap, 300, 20, 620, 620);
      }, 100);
      navigator.mediaDevices.getUserMedia = async () => (window.cameraStream = canvas.captureStream());
    },
    [...picture],
  );
  await otherPage.selectMenuItem("New conversation", "Add contact");
  await otherPage.getByLabel("Name").fill("Gusta");
  await otherPage.clickButton("Scan a QR code");
  await otherPage.waitForFunction(() => document.querySelector("textarea").value);
  assert.ok(await otherPage.evaluate(() => !window.cameraStream.active));
  await otherPage.clickButton("Add");
  await inviter.findRow("Unknown").getByText("tried an invitation that is used").waitFor();
  await otherPage.locator(".notice-line.warning", { hasText: "only they can see whether someone else used" }).waitFor();
});
