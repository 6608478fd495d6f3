// The states that take days or a second thief to reach. A proxy of the WebSocket writes them into real results.

import assert from "node:assert/strict";
import { test } from "node:test";

import { openUnlockedApp } from "./browser.js";
import { createContacts } from "./programs.js";

/** Reloads `page`, and passes each response to the function in `editors` under the name of its method. */
async function editResponses(page, editors) {
  await page.routeWebSocket(/rpc/, (socket) => {
    const [server, methods] = [socket.connectToServer(), new Map()];
    socket.onMessage((text) => {
      methods.set(JSON.parse(text).id, JSON.parse(text).method);
      server.send(text);
    });
    server.onMessage((text) => {
      const response = JSON.parse(text);
      editors[methods.get(response.id)]?.(response);
      socket.send(JSON.stringify(response));
    });
  });
  await page.reload();
}

test("explains an outage, a conflict, each lost delivery, an incomplete file and a failing store", async (t) => {
  const { alice } = await createContacts();
  await alice.run("send", "Bob", "original");
  const page = await openUnlockedApp(t, alice.directory);
  const labels = {
    expired: "Expired without a confirmation",
    missing: "Reported missing",
    former_mailbox: "May never arrive",
  };
  let isStoreFailing = true;
  await editResponses(page, {
    status: ({ result }) => (result.is_connected = false),
    "conversation.list": ({ result }) => (result[0].has_conflict = true),
    "conversation.incoming_files": ({ result }) =>
      result.push({ from: "Bob", group: null, received_length: 1, total_length: 4 }),
    history: (response) => {
      if (isStoreFailing) response.error = { code: -32006, message: "the disk is full" };
      const sent = Object.keys(labels).map((delivery) => ({
        ...response.result[0],
        id: delivery,
        text: `text ${delivery}`,
        delivery,
      }));
      response.result = [
        ...sent,
        { id: "binary", status: "delivered", from: "Bob", base64: "/w==", timestamp_ms: 2 ** 64 },
      ];
    },
  });
  await page.waitForText("You are offline");
  await page.findRow("Bob").click();
  await page.waitForText("Two devices claim to be Bob");
  await page.waitForText("cannot read or write its data");
  await page.checkScreen("store failure");
  isStoreFailing = false;
  await page.waitForText("cannot show this message");
  for (const [delivery, label] of Object.entries(labels)) {
    assert.equal(await page.findMessage(`text ${delivery}`).getByRole("img", { name: label }).count(), 1);
  }
  assert.equal(await page.getByLabel("Receiving a file from").evaluate((progress) => progress.position), 0.25);
  await page.checkScreen("lost deliveries");
  await page.clickButton("Details");
  await page.waitForText("Verify the safety number, then send it again.");
  await page.checkScreen("details");
});
