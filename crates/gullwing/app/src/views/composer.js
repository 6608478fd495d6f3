// The field in which a message is written.

import { createIconButton } from "../controls/buttons.js";
import { createErrorNotice, showErrorToast } from "../controls/feedback.js";
import { createElement, setChildren } from "../dom.js";
import { InputError } from "../errors.js";
import { translate } from "../i18n.js";
import { addNotificationListener, ErrorCode, hasErrorCode, RpcError } from "../rpc.js";
import { applyChange, findConversation, getDisplayName, store } from "../store.js";
import { offerFiles, recordVoiceNote } from "./send_file.js";

const MAX_MESSAGE_LENGTH = 65_536;

let lastSubmission = Promise.resolve();

/**
 * Resolves once the history has the message, after those of earlier calls. The program then sends it by itself.
 * @param {object} parameters Those of `send`.
 * @returns {Promise<void>}
 */
function submitMessage(parameters) {
  const submit = () => {
    const key = crypto.randomUUID();
    /** @type {PromiseWithResolvers<void>} */
    const { promise, resolve, reject } = Promise.withResolvers();
    let isSubmitted = false;
    const removeListener = addNotificationListener((method, { idempotency_key }) => {
      isSubmitted ||= method === "submitted" && idempotency_key === key;
      if (isSubmitted) resolve();
    });
    const handleFailure = (/** @type {unknown} */ error) => {
      if (!isSubmitted && !(error instanceof RpcError && error.messageId)) return reject(error);
      resolve();
      // The user may have deleted the message, or locked the identity.
      if (!hasErrorCode(error, ErrorCode.NOT_FOUND, ErrorCode.LOCKED, ErrorCode.DISCONNECTED)) showErrorToast(error);
    };
    applyChange("send", { ...parameters, idempotency_key: key }).then(resolve, handleFailure);
    return promise.finally(removeListener);
  };
  return (lastSubmission = lastSubmission.then(submit, submit));
}

/**
 * @param {string} name
 * @param {() => void} onSubmit
 */
export function createComposer(name, onSubmit) {
  const label = translate("composer.label", { name: getDisplayName(name) });
  const input = createElement("textarea", {
    rows: 1,
    dir: "auto",
    placeholder: translate("composer.placeholder"),
    "aria-label": label,
    autocomplete: "off",
  });
  const errorRegion = createElement("div", { class: "form-feedback", role: "alert" });
  const setText = (/** @type {string} */ text) => {
    if (input.value !== text) input.value = text;
    store.drafts.set(name, text);
    [sendButton.hidden, recordButton.hidden] = [!text.trim(), !!text.trim()];
    input.style.height = "auto";
    if (text) input.style.height = `${input.scrollHeight}px`;
  };
  const send = async (/** @type {object} */ content) => {
    const conversation = findConversation(name);
    if (conversation?.group?.members.length === 0) throw new InputError(translate("group.noMembers"));
    // A stranger's device sends no confirmation.
    await submitMessage({ name, ...content, confirm: !conversation?.is_stranger });
    onSubmit();
  };
  const sendFiles = (/** @type {FileList | null | undefined} */ files) =>
    offerFiles({ name, send }, [...(files ?? [])]);
  const sendText = async () => {
    const text = input.value.trim();
    if (!text) return;
    setText("");
    input.focus();
    try {
      const excessLength = new Blob([text]).size - MAX_MESSAGE_LENGTH;
      if (excessLength > 0) throw new InputError(translate("composer.tooLong", { count: excessLength }));
      await send({ text });
    } catch (error) {
      setText([text, store.drafts.get(name)].filter(Boolean).join("\n"));
      if (element.isConnected) setChildren(errorRegion, createErrorNotice(error));
      else showErrorToast(error);
    }
  };
  const sendButton = createIconButton("send", translate("composer.send"), sendText);
  sendButton.classList.add("send-button");
  const recordButton = createIconButton("microphone", translate("voice.record"), () => recordVoiceNote({ name, send }));
  const fileInput = createElement("input", { type: "file", multiple: true, hidden: true });
  const attachButton = createIconButton("attach", translate("file.attach"), () => fileInput.click());
  fileInput.addEventListener("change", () => {
    void sendFiles(fileInput.files);
    fileInput.value = "";
  });
  input.addEventListener("paste", (event) => {
    // A word processor copies a picture of the text along with it.
    if (!event.clipboardData?.types.includes("text/plain")) void sendFiles(event.clipboardData?.files);
  });
  input.addEventListener("input", () => {
    setText(input.value);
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
    errorRegion,
    createElement("div", { class: "composer-row" }, attachButton, fileInput, input, recordButton, sendButton),
  );
  // The height of a draft is known once the field is in the document.
  queueMicrotask(() => setText(store.drafts.get(name) ?? ""));
  return { element, sendFiles, focus: () => input.focus() };
}
