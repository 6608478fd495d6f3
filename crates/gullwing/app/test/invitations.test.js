import assert from "node:assert/strict";
import { test } from "node:test";

import {
  checkScreen,
  clickButton,
  findMessage,
  findRow,
  openPage,
  openUnlockedApp,
  selectMenuItem,
  sendText,
  startApp,
  waitForText,
} from "./browser.js";
import { createDirectory, createUser, createVoucher, PASSPHRASE } from "./programs.js";

test("a newcomer joins by a picture of an invitation, and its second user is refused", async (t) => {
  const [gusta, other] = await Promise.all([createUser(), createUser()]);
  const inviter = await openUnlockedApp(t, gusta.directory);
  await selectMenuItem(inviter, "New conversation", "Invite someone");
  await inviter.getByLabel("Name").fill("Amal");
  await inviter.getByLabel("Voucher").fill(await createVoucher(200));
  await clickButton(inviter, "Create invitation");
  const picture = await inviter.getByRole("img", { name: "QR code" }).screenshot();
  await checkScreen(inviter, "invitation");
  await clickButton(inviter, "Close");

  const page = await openPage(t, (await startApp(t, createDirectory())).url);
  await page.getByRole("button", { name: "Join with an invitation" }).click();
  await page.getByLabel("Invitation").fill(gusta.link);
  await page.getByLabel("Who invited you?").fill("Gusta");
  await clickButton(page, "Continue");
  await waitForText(page, "That is not an invitation.");
  await checkScreen(page, "join");
  await clickButton(page, "Scan a QR code");
  await page
    .getByLabel("picture of the code")
    .setInputFiles({ name: "other.png", mimeType: "image/png", buffer: await page.screenshot() });
  await waitForText(page, "No QR code was found");
  await checkScreen(page, "scanner");
  await page
    .getByLabel("picture of the code")
    .setInputFiles({ name: "code.png", mimeType: "image/png", buffer: picture });
  await page.getByRole("dialog").waitFor({ state: "detached" });
  await clickButton(page, "Continue");
  await page.getByLabel("New passphrase").fill(PASSPHRASE);
  await page.getByLabel("Repeat the passphrase").fill(PASSPHRASE);
  await clickButton(page, "Continue");
  await waitForText(page, "Write down your recovery code");
  const words = await page.getByRole("listitem").allTextContents();
  await clickButton(page, "I have written it down");
  await page.getByLabel("Recovery code").fill(words.join(" "));
  await clickButton(page, "Continue");
  await findRow(page, "Gusta").click();

  await findRow(inviter, "Amal (not a contact)").click();
  await waitForText(inviter, "Is this Amal?");
  await checkScreen(inviter, "invitee");
  await clickButton(inviter, "Accept");
  await inviter.getByRole("textbox", { name: "Message to Amal", exact: true }).waitFor();
  await sendText(inviter, "Welcome");
  await findMessage(page, "Welcome").waitFor();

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
  await selectMenuItem(otherPage, "New conversation", "Add contact");
  await otherPage.getByLabel("Name").fill("Gusta");
  await clickButton(otherPage, "Scan a QR code");
  await otherPage.waitForFunction(() => document.querySelector("textarea").value);
  assert.ok(await otherPage.evaluate(() => !window.cameraStream.active));
  await clickButton(otherPage, "Add");
  await findRow(inviter, "Unknown").getByText("tried an invitation that is used").waitFor();
});
