// Writes docs/app.png: `run-tests test/screenshot.js`. The people and the picture are invented.

import fs from "node:fs";
import { test } from "node:test";

import { openUnlockedApp } from "./browser.js";
import { createUser } from "./programs.js";

const NAMES = ["Amal Haddad", "Boris Petrenko", "Chipo Moyo", "Daniel Okafor", "سلمى منصور"];

function drawMap() {
  const context = new OffscreenCanvas(1200, 900).getContext("2d");
  const drawPath = (outline, color, width) => {
    Object.assign(context, {
      fillStyle: color,
      strokeStyle: color,
      lineWidth: width,
      lineCap: "round",
      lineJoin: "round",
    });
    context[width ? "stroke" : "fill"](new Path2D(outline));
  };
  drawPath("M0 0H1200V900H0Z", "#f1ede2");
  drawPath("M0 520C150 470 300 600 330 900H0ZM820 0C800 180 980 300 1200 240V0Z", "#d3e4c3");
  drawPath("M520-40C470 200 700 330 610 520S640 800 700 940", "#a9d3e8", 56);
  drawPath(
    "M-20 440L240 430L640 470L980 520L1220 500M240 430L300 170L540 150L860 300L980 520L940 920M240 430L420 920",
    "#fff",
    28,
  );
  drawPath("M90 436L240 430L300 170L540 150L860 300L980 520", "#0b6e8a", 14);
  drawPath("M590 430l76 76m0-76l-76 76", "#c23a31", 20);
  drawPath("M90 436h.1M980 520h.1", "#0b6e8a", 64);
  drawPath("M90 436h.1M980 520h.1", "#fff", 28);
  return context.canvas
    .convertToBlob()
    .then(async (blob) => btoa(String.fromCharCode(...new Uint8Array(await blob.arrayBuffer()))));
}

test("screenshot", async (t) => {
  const [gusta, source, ...members] = await Promise.all(Array.from({ length: NAMES.length + 2 }, () => createUser()));
  const page = await openUnlockedApp(t, gusta.directory, {
    viewport: { width: 1120, height: 680 },
    deviceScaleFactor: 1.5,
  });
  const pages = await Promise.all(members.map((member) => openUnlockedApp(t, member.directory)));
  for (const [index, name] of NAMES.entries()) {
    await page.callMethod("contact.add", { name, link: members[index].link });
    await pages[index].callMethod("contact.add", { name: "Gusta", link: gusta.link });
  }
  await page.callMethod("mailbox.create", { name: "Border desk" });
  const { link } = await page.callMethod("mailbox.publish", { name: "Border desk" });
  await source.run("contact", "add", "Desk", link);
  await source.run("send", "Desk", "I have the shipping records that you asked about.");
  await page.findRow("Unknown").waitFor({ timeout: 120_000 });
  await page.callMethod("group.create", { name: "Field team", contacts: NAMES });
  for (const memberPage of pages) {
    await memberPage.findRow("Field team").click();
    await memberPage.callMethod("group.accept", { name: "Field team" });
  }
  await Promise.all(pages.map((memberPage) => memberPage.waitForText("6 members")));
  await page.callMethod("history.clear", { name: "Field team" });
  await page.callMethod("timer.set", { name: "Field team", seconds: 86_400 });
  const send = (sender, name, content) => sender.callMethod("send", { name, confirm: true, ...content });
  await send(page, NAMES[3], { text: "Call me when you reach the depot." });
  await send(pages[4], "Gusta", { text: "الأدوية وصلت إلى العيادة" });
  await send(page, NAMES[2], { text: "Thank you, that list is what I needed." });
  await send(pages[1], "Gusta", { text: "Fuel is sorted for Thursday." });
  await send(page, NAMES[0], { text: "Can you check the bridge?" });
  await page.findRow("Field team").click();
  await send(pages[0], "Field team", { text: "The bridge is closed. This way is still open:" });
  await send(pages[0], "Field team", { file: { name: "route.png", base64: await page.evaluate(drawMap) } });
  await send(pages[4], "Field team", { text: "وصلت القافلة الأولى الساعة 14:30" });
  await page.findMessage("14:30").waitFor();
  await pages[3].clickButton("Lock");
  await pages[3].waitForText("Gullwing is locked");
  await send(page, "Field team", { text: "Everyone take the northern road. Check in when you arrive." });
  await page.waitForText("4 of 5 confirmed");
  await page.mouse.move(0, 0);
  fs.writeFileSync("../../../docs/app.png", await page.screenshot());
});
