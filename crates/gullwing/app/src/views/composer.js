// The field in which a message is written.

import { createIconButton } from "../controls/buttons.js";
import { createErrorNotice, createNotice, showErrorToast } from "../controls/feedback.js";
import { createElement, setChildren } from "../dom.js";
import { findDraftError, getDraft, hasLocalEdit, setDraft, submitDraft } from "../drafts.js";
import { convertError, InputError } from "../errors.js";
import { translate } from "../i18n.js";
import { addNotificationListener, ErrorCode, hasErrorCode, RpcError } from "../rpc.js";
import { applyChange, findConversationById, getDisplayName, notifyChange } from "../store.js";
import { offerFiles, recordVoiceNote } from "./send_file.js";

/** @import {Conversation} from "../types.js" */

const MAX_MESSAGE_LENGTH = 65_536;
/** A browser's search for a break in such a word takes seconds in a joined script, unless any letter may end a line. */
const LONG_WORD = /(?<!\S)\S{1000}/;

/**
 * Resolves once the history has the message, which needs no network. The program then sends it by itself.
 * @param {"send" | "file.send"} method
 * @param {object} parameters
 * @returns {Promise<void>}
 */
function submitMessage(method, parameters) {
  const key = crypto.randomUUID();
  /** @type {PromiseWithResolvers<void>} */
  const { promise, resolve, reject } = Promise.withResolvers();
  let isSubmitted = false;
  const removeListener = addNotificationListener((notification, { idempotency_key }) => {
    isSubmitted ||= notification === "submitted" && idempotency_key === key;
    if (isSubmitted) resolve();
  });
  const handleFailure = (/** @type {unknown} */ error) => {
    if (!isSubmitted && !(error instanceof RpcError && error.messageId)) return reject(error);
    resolve();
    // The user may have deleted the message, or locked the identity.
    if (!hasErrorCode(error, ErrorCode.NOT_FOUND, ErrorCode.LOCKED, ErrorCode.DISCONNECTED)) showErrorToast(error);
  };
  applyChange(method, { ...parameters, idempotency_key: key }).then(resolve, handleFailure);
  return promise.finally(removeListener);
}

/** @param {Conversation} conversation */
export function isWritable({ is_blocked, revoked_contact, group }) {
  return group ? group.state === "member" : !is_blocked && !revoked_contact;
}

/**
 * @param {Conversation} conversation
 * @param {() => void} onSubmit
 */
export function createComposer({ id, name }, onSubmit) {
  const input = createElement("textarea", {
    rows: 1,
    dir: "auto",
    placeholder: translate("composer.placeholder"),
    autocomplete: "off",
  });
  const errorRegion = createElement("div", { class: "form-feedback", role: "alert" });
  const draftErrorRegion = createElement("div", { class: "form-feedback", role: "alert" });
  /** The field keeps a text until the history has it. It is selected meanwhile, so that the next one replaces it. */
  let submission = /** @type {Promise<void> | undefined} */ (undefined);
  let [submittedValue, canWrite] = ["", true];
  const updateLayout = () => {
    const hasText = !!input.value.trim();
    [sendButton.hidden, recordButton.hidden] = [!canWrite || !hasText, !canWrite || hasText];
    attachButton.hidden = !canWrite;
    input.classList.toggle("is-submitted", !!submission);
    input.style.wordBreak = LONG_WORD.test(input.value) ? "break-all" : "";
    input.style.height = "auto";
    if (input.value) input.style.height = `${input.scrollHeight}px`;
  };
  const update = () => {
    const conversation = findConversationById(id);
    if (!conversation) return;
    name = conversation.name;
    input.ariaLabel = translate("composer.label", { name: getDisplayName(name) });
    // The timer does not erase the text of an open field. Only an edit stores that again.
    const draft = conversation.is_draft_expired && !hasLocalEdit(id) ? input.value : getDraft(id);
    const [draftError, couldWrite] = [findDraftError(id), canWrite];
    canWrite = isWritable(conversation);
    // A text that the user can no longer send stays, to be copied or erased.
    element.hidden = !canWrite && !draft && !submission;
    if (!draftError) setChildren(draftErrorRegion);
    else if (!draftErrorRegion.hasChildNodes()) {
      const { detail } = convertError(draftError);
      setChildren(draftErrorRegion, createNotice({ level: "warning", text: translate("draft.unsaved"), detail }));
    }
    if (!submission && input.value !== draft) input.value = draft;
    else if (canWrite === couldWrite) return;
    updateLayout();
  };
  /** @type {Parameters<typeof offerFiles>[0]["send"]} */
  const send = async (method, content) => {
    const conversation = findConversationById(id);
    if (conversation?.group?.members.length === 0) throw new InputError(translate("group.noMembers"));
    // A stranger's device sends no confirmation.
    await submitMessage(method, { conversation_id: id, ...content, confirm: !conversation?.is_stranger });
    onSubmit();
  };
  const sendFiles = (/** @type {FileList | null | undefined} */ files) =>
    canWrite && offerFiles({ id, name, send }, [...(files ?? [])]);
  const sendText = async () => {
    const text = input.value.trim();
    input.focus();
    if (!text || !canWrite || (submission && input.value === submittedValue)) return;
    const excessLength = new Blob([text]).size - MAX_MESSAGE_LENGTH;
    if (excessLength > 0) {
      const error = new InputError(translate("composer.tooLong", { count: excessLength }));
      return setChildren(errorRegion, createErrorNotice(error));
    }
    const ownSubmission = submitDraft(id, text, () => send("send", { text }));
    [submission, submittedValue] = [ownSubmission, input.value];
    input.select();
    updateLayout();
    await ownSubmission.catch((error) =>
      element.isConnected ? setChildren(errorRegion, createErrorNotice(error)) : showErrorToast(error),
    );
    if (submission === ownSubmission) submission = undefined;
    update();
    updateLayout();
    if (!element.isConnected) notifyChange();
  };
  const sendButton = createIconButton("send", translate("composer.send"), sendText);
  sendButton.classList.add("send-button");
  const recordButton = createIconButton("microphone", translate("voice.record"), () =>
    recordVoiceNote({ id, name, send }),
  );
  const fileInput = createElement("input", { type: "file", multiple: true, hidden: true });
  const attachButton = createIconButton("attach", translate("file.attach"), () => fileInput.click());
  fileInput.addEventListener("change", () => {
    void sendFiles(fileInput.files);
    fileInput.value = "";
  });
  input.addEventListener("paste", (event) => {
    if (LONG_WORD.test(event.clipboardData?.getData("text/plain") ?? "")) input.style.wordBreak = "break-all";
    // A word processor copies a picture of the text along with it.
    if (!event.clipboardData?.types.includes("text/plain")) void sendFiles(event.clipboardData?.files);
  });
  input.addEventListener("input", () => {
    submission = undefined;
    void setDraft(id, input.value);
    updateLayout();
    setChildren(errorRegion);
  });
  input.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing) return;
    event.preventDefault();
    void sendText();
  });
  const element = createElement(
    "div",
    { class: "composer" },
    draftErrorRegion,
    errorRegion,
    createElement("div", { class: "composer-row" }, attachButton, fileInput, input, recordButton, sendButton),
  );
  updateLayout();
  return { element, update, sendFiles, focus: () => input.focus() };
}
