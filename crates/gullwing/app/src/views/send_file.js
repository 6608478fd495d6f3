// Choosing how to send a file or a voice note, with its cost.

import { createButton } from "../controls/buttons.js";
import { createErrorNotice, createNotice, createProgress } from "../controls/feedback.js";
import { createFieldset, createForm, createOption } from "../controls/forms.js";
import { openDialog } from "../controls/surfaces.js";
import { createElement, generateId, setChildren } from "../dom.js";
import { explainErrors } from "../errors.js";
import { encodeBase64 } from "../files.js";
import { formatFileSize, formatMinutes, translate } from "../i18n.js";
import { shrinkPhoto } from "../photos.js";
import { callMethod, ErrorCode } from "../rpc.js";
import { getDisplayName } from "../store.js";
import { createFileSummary } from "./attachment.js";

/** @typedef {ReturnType<typeof openDialog>} Dialog */
/** @typedef {{id: string, name: string, send: (method: "send" | "file.send", parameters: object) => Promise<void>}} Destination */
/** @typedef {{file: File, label?: string, keepsMetadata?: boolean}} Variant */

const MAX_FILE_LENGTH = 10 << 20;
const STANDARD_PHOTO_SIZE_PX = 1600;
const SMALL_PHOTO_SIZE_PX = 640;
const VOICE_BITS_PER_SECOND = 12_000;
const MAX_RECORDING_S = 600;

/**
 * Asks about each of `files` in turn, until the user cancels one that could be sent.
 * @param {Destination} destination
 * @param {File[]} files
 */
export async function offerFiles(destination, files) {
  for (const file of files) {
    const dialog = openDialog();
    const closing = new Promise((resolve) => dialog.element.addEventListener("close", resolve));
    dialog.showStep({
      title: describeDestination(destination.name),
      content: [createProgress(translate("file.preparing"))],
    });
    await showVariants(dialog, destination, await listVariants(file)).catch((error) =>
      dialog.showStep({ title: describeDestination(destination.name), content: [createErrorNotice(error)] }),
    );
    await closing;
    if (!dialog.element.returnValue && !dialog.element.dataset.isRefused) return;
  }
}

/**
 * A picture that the browser cannot decode counts as a document.
 * @param {File} file
 * @returns {Promise<Variant[]>}
 */
async function listVariants(file) {
  const sizes = file.type.startsWith("image/") ? [STANDARD_PHOTO_SIZE_PX, SMALL_PHOTO_SIZE_PX] : [];
  const [standard, small] = await Promise.all(sizes.map((size) => shrinkPhoto(file, size))).catch(() => []);
  const original = { file, label: translate("file.original"), keepsMetadata: true };
  if (!standard) return [original];
  const photos = [
    { file: standard, label: translate("file.standard") },
    { file: small, label: translate("file.small") },
  ];
  return file.size > MAX_FILE_LENGTH ? photos : [...photos, original];
}

/**
 * @param {Dialog} dialog
 * @param {File} file
 */
function createPreview(dialog, file) {
  const src = URL.createObjectURL(file);
  dialog.element.addEventListener("close", () => URL.revokeObjectURL(src));
  if (file.type.startsWith("image/"))
    return createElement("img", { class: "photo-preview", src, alt: translate("file.photo") });
  return createElement("audio", { src, controls: true, "aria-label": translate("file.voiceNote") });
}

/**
 * @param {Dialog} dialog
 * @param {Destination} destination
 * @param {Variant[]} variants
 */
async function showVariants(dialog, { id, name, send }, variants) {
  const [{ file: firstFile, keepsMetadata: isDocument }, title] = [variants[0], describeDestination(name)];
  const preview = isDocument ? createFileSummary(firstFile.name, firstFile.size) : createPreview(dialog, firstFile);
  if (firstFile.size > MAX_FILE_LENGTH) {
    dialog.element.dataset.isRefused = "true";
    return dialog.showStep({
      title,
      content: [preview, createNotice({ level: "danger", text: translate("file.tooLarge") })],
    });
  }
  /** @type {{token_count: number, available_count: number}[]} */
  const costs = await Promise.all(
    variants.map(({ file }) => callMethod("send.cost", { conversation_id: id, length: file.size })),
  );
  const groupName = generateId();
  const options = variants.map(({ file, label = "" }, index) => {
    const hint = `${formatFileSize(file.size)} · ${translate("settings.tokens", { count: costs[index].token_count })}`;
    return createOption(label, { type: "radio", name: groupName, isChecked: index === 0, hint });
  });
  const getIndex = () => options.findIndex((option) => option.input.checked);
  const summary = createElement("div", { class: "stack", "aria-live": "polite" });
  const updateSummary = () => {
    const { token_count, available_count } = costs[getIndex()];
    const metadataNotice = variants[getIndex()].keepsMetadata
      ? createNotice({ level: "warning", text: translate("file.keepsMetadata") })
      : variants.length > 1 && createNotice({ level: "success", text: translate("file.stripped") });
    setChildren(
      summary,
      metadataNotice,
      createElement("p", {}, translate("file.cost", { count: token_count, available: available_count })),
    );
  };
  const form = createForm({
    content: [
      preview,
      variants.length > 1 &&
        createFieldset(
          translate("file.quality"),
          options.map((option) => option.element),
        ),
      summary,
    ],
    submitLabel: translate("composer.send"),
    secondaryAction: { label: translate("common.cancel"), run: dialog.close },
    submit: async (showProgress, runCancellable) => {
      const { file } = variants[getIndex()];
      showProgress(translate("voucher.progress"));
      const preparation = callMethod("file.prepare", { conversation_id: id, length: file.size }).catch(
        explainErrors(undefined, { [ErrorCode.VOUCHER_REQUIRED]: "file.tooFewTokens" }),
      );
      const [needs_prefetch, base64] = await runCancellable(Promise.all([preparation, encodeBase64(file)]));
      showProgress(translate("file.preparing"));
      const media_type = file.type.split(";")[0] || undefined;
      await send("file.send", { file_name: file.name, media_type, base64, needs_prefetch });
      dialog.element.close("sent");
    },
  });
  form.addEventListener("change", updateSummary);
  updateSummary();
  dialog.showStep({ title, content: [form] });
}

/**
 * Records until the user stops it, and then offers the recording. Closing the dialog discards it.
 * @param {Destination} destination
 */
export async function recordVoiceNote(destination) {
  const [dialog, title] = [openDialog(), translate("file.voiceNote")];
  dialog.showStep({ title, content: [createProgress(translate("voice.waiting"))] });
  const stream = await navigator.mediaDevices.getUserMedia({ audio: { channelCount: 1 } }).catch(() => undefined);
  if (!stream)
    return dialog.showStep({
      title,
      content: [createNotice({ level: "warning", text: translate("voice.noMicrophone") })],
    });
  const recording = await (dialog.element.open ? runRecorder(dialog, stream) : Promise.resolve()).finally(() =>
    stream.getTracks().forEach((track) => track.stop()),
  );
  if (!recording || !dialog.element.open) return;
  const extension = /^audio\/(\w+)/.exec(recording.type)?.[1] ?? "webm";
  await showVariants(dialog, destination, [
    { file: new File([recording], `voice-note.${extension}`, { type: `audio/${extension}` }) },
  ]);
}

/**
 * @param {Dialog} dialog
 * @param {MediaStream} stream
 * @returns {Promise<Blob>}
 */
function runRecorder(dialog, stream) {
  // With a variable bit rate, the length would depend on what is said.
  const options = { audioBitsPerSecond: VOICE_BITS_PER_SECOND, audioBitrateMode: "constant" };
  const [recorder, startMs] = [new MediaRecorder(stream, options), performance.now()];
  const clock = createElement("p", { class: "recording-clock", role: "timer" }, formatMinutes(0));
  const timer = setInterval(() => {
    const seconds = (performance.now() - startMs) / 1000;
    clock.textContent = formatMinutes(seconds);
    if (seconds >= MAX_RECORDING_S) recorder.stop();
  }, 250);
  const stopButton = createButton({
    label: translate("voice.stop"),
    icon: "stop",
    style: "primary",
    run: () => recorder.stop(),
  });
  dialog.showStep({ title: translate("voice.recording"), content: [clock, stopButton] });
  dialog.element.addEventListener("close", () => recorder.stop());
  stopButton.focus();
  recorder.start();
  return new Promise((resolve) => {
    recorder.ondataavailable = (event) => {
      clearInterval(timer);
      resolve(event.data);
    };
  });
}

/** @param {string} name */
function describeDestination(name) {
  return translate("file.title", { name: getDisplayName(name) });
}
