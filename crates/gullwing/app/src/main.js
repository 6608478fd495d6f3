// Connects, and shows the screen for the state of the identity.

import { showErrorToast } from "./controls/feedback.js";
import { applyLocale } from "./i18n.js";
import { installInputGuards } from "./input.js";
import { addNotificationListener, ErrorCode, getSessionToken, hasErrorCode, runConnection } from "./rpc.js";
import { store } from "./store.js";
import { isSetupRunning, showWelcome } from "./views/setup.js";
import { startSession } from "./views/shell.js";
import { showClosed, showUnlock } from "./views/unlock.js";

/** @import {AppState} from "./types.js" */

/** @param {AppState} app */
function applyState(app) {
  const wasUnlocked = store.app.state === "unlocked";
  store.app = app;
  // A new document has none of the old one's plaintext.
  if (wasUnlocked) location.reload();
  else if (app.state === "absent") showWelcome();
  else if (app.state === "locked") showUnlock();
  else if (!isSetupRunning()) void startSession();
}

applyLocale();
installInputGuards();
addEventListener("unhandledrejection", (event) => {
  event.preventDefault();
  if (!hasErrorCode(event.reason, ErrorCode.LOCKED, ErrorCode.DISCONNECTED)) showErrorToast(event.reason);
});
// Otherwise the browser would replace the page with a dropped file.
for (const type of ["dragover", "drop"]) {
  addEventListener(type, (event) => {
    const isFile = /** @type {DragEvent} */ (event).dataTransfer?.types.includes("Files");
    if (isFile && !(event.target instanceof HTMLInputElement && event.target.type === "file")) event.preventDefault();
  });
}
// Opening a new launch URL in this tab changes only the fragment.
addEventListener("hashchange", () => location.reload());
addNotificationListener((method, parameters) => method === "state" && applyState(parameters));

const token = await getSessionToken();
if (token) void runConnection(token).then(() => showClosed("closed.stopped"));
else showClosed("closed.expiredLink");
