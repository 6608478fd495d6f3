// Locking and quitting, which first store what the user has typed.

import { openFormDialog } from "../controls/surfaces.js";
import { flushDrafts, hasUnstoredText } from "../drafts.js";
import { translate } from "../i18n.js";
import { callMethod } from "../rpc.js";

const FLUSH_TIMEOUT_MS = 1000;

/** @type {HTMLDialogElement | undefined} */
let question;

/**
 * Asks first if a text would be lost. Repeating the call answers that question.
 * @param {"app.lock" | "app.quit"} method
 */
export async function endSession(method) {
  if (question?.open) return callMethod(method);
  await Promise.race([flushDrafts(), new Promise((resolve) => setTimeout(resolve, FLUSH_TIMEOUT_MS))]);
  if (!hasUnstoredText() || question?.open) return callMethod(method);
  question = openFormDialog({
    title: translate("draft.discardTitle"),
    text: translate("draft.discardText"),
    submitLabel: translate(method === "app.lock" ? "sidebar.lock" : "settings.quit"),
    isDangerous: true,
    submit: () => callMethod(method),
  }).element;
}
