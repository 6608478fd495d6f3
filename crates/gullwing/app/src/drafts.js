// The texts that the history does not have yet. Each edit goes to the encrypted store, and only later ones are kept here.

import { callMethod, ErrorCode, hasErrorCode } from "./rpc.js";
import { coalesceCalls, findConversationById, notifyChange, store } from "./store.js";

/**
 * @typedef {object} Edit
 * @property {string} text The content of the field.
 * @property {string[]} submittedTexts Those that are on their way into the history. The stored draft has them too.
 * @property {number} savedAtMs Infinity while the store has an earlier version.
 * @property {unknown} [error] Why it has.
 * @property {Promise<unknown>} lastSubmission
 * @property {() => Promise<void>} save
 */

/** By the id of the conversation. @type {Map<string, Edit>} */
const edits = new Map();

/** @param {Edit} edit */
function isStored({ savedAtMs, submittedTexts }) {
  return savedAtMs < Infinity && submittedTexts.length === 0;
}

/** @param {string} id */
function findEdit(id) {
  const edit = edits.get(id);
  if (edit && isStored(edit) && edit.savedAtMs < store.refreshedAtMs) edits.delete(id);
  return edits.get(id);
}

/** @param {string} id */
function createEdit(id) {
  const getContent = () => [...edit.submittedTexts, edit.text].filter(Boolean).join("\n");
  const saveContent = async () => {
    const [text, previousError] = [getContent(), edit.error];
    edit.error = await callMethod("draft.save", { id, text }).then(
      () => undefined,
      (error) => (hasErrorCode(error, ErrorCode.NOT_FOUND) ? undefined : error),
    );
    if (!edit.error && text === getContent()) edit.savedAtMs = performance.now();
    if (edit.error || previousError) notifyChange();
  };
  /** @type {Edit} */
  const edit = {
    text: getDraft(id),
    submittedTexts: [],
    savedAtMs: Infinity,
    lastSubmission: Promise.resolve(),
    save: coalesceCalls(saveContent),
  };
  edits.set(id, edit);
  return edit;
}

/**
 * @param {string} id
 * @returns {string}
 */
export function getDraft(id) {
  return findEdit(id)?.text ?? findConversationById(id)?.draft ?? "";
}

/**
 * Returns whether the draft is from an edit on this page that the last refresh has not seen.
 * @param {string} id
 */
export function hasLocalEdit(id) {
  return !!findEdit(id);
}

/** @param {string} id */
export function findDraftError(id) {
  return findEdit(id)?.error;
}

/**
 * @param {string} id
 * @param {string} text
 */
export function setDraft(id, text) {
  const edit = findEdit(id) ?? createEdit(id);
  [edit.text, edit.savedAtMs] = [text, Infinity];
  return edit.save();
}

/**
 * Empties the draft, and calls `submit` after the conversation's earlier texts. If that fails, `text` is a draft again.
 * @param {string} id
 * @param {string} text
 * @param {() => Promise<void>} submit
 */
export function submitDraft(id, text, submit) {
  const edit = findEdit(id) ?? createEdit(id);
  edit.text = "";
  edit.submittedTexts.push(text);
  const run = async () => {
    try {
      await submit();
    } catch (error) {
      edit.text = [text, edit.text].filter(Boolean).join("\n");
      throw error;
    } finally {
      edit.submittedTexts.shift();
      void setDraft(id, edit.text);
    }
  };
  return (edit.lastSubmission = edit.lastSubmission.then(run, run));
}

/** Returns whether this page has a text that neither a stored draft nor the history has. */
export function hasUnstoredText() {
  return ![...edits.values()].every(isStored);
}

/** Resolves when each text has been stored, or has failed to be. */
export async function flushDrafts() {
  const flushEdit = async (/** @type {Edit} */ edit) => {
    await Promise.allSettled([edit.lastSubmission]);
    if (!isStored(edit)) await edit.save();
  };
  await Promise.all([...edits.values()].map(flushEdit));
}
