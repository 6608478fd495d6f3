// The file of a message. Its name and type are the sender's claims, so only raster images and audio are ever rendered.

import { createButton, createIconButton } from "../controls/buttons.js";
import { showToast } from "../controls/feedback.js";
import { openDialog } from "../controls/surfaces.js";
import { createElement, createIcon, setChildren } from "../dom.js";
import { decodeBase64, saveFile } from "../files.js";
import { formatFileSize, removeDirectionControls, translate } from "../i18n.js";
import { callMethod } from "../rpc.js";
import { findConversation, storeEvents } from "../store.js";

/** @import {Child, IconName} from "../dom.js" */
/** @import {FileInfo, Message} from "../types.js" */

const IMAGE_TYPES = ["image/jpeg", "image/png", "image/webp", "image/gif"];
const AUDIO_TYPES = ["audio/webm", "audio/ogg", "audio/mpeg", "audio/mp4", "audio/wav"];

/**
 * The elements by message id. A change of the message's state thus neither reloads a photo nor stops a voice note.
 * @type {Map<string, WeakRef<HTMLElement>>}
 */
const attachments = new Map();
const cleanups = new FinalizationRegistry((/** @type {() => void} */ cleanUp) => cleanUp());

/** @param {string} id */
async function readFile(id) {
  return decodeBase64((await callMethod("history.export", { id })).base64);
}

/**
 * @param {string} id
 * @param {FileInfo} file
 */
export async function saveAttachment(id, file) {
  saveFile(removeDirectionControls(file.name), await readFile(id));
  showToast(translate("file.saved"), undefined, 8000);
}

/** @param {FileInfo} file */
export function describeFile({ name, media_type }) {
  if (IMAGE_TYPES.includes(media_type)) return translate("file.photo");
  const isVoiceNote = AUDIO_TYPES.includes(media_type) && /^voice-note\.\w+$/.test(name);
  return isVoiceNote ? translate("file.voiceNote") : removeDirectionControls(name);
}

/**
 * @param {string} name
 * @param {number} length
 * @param {Child} [button]
 * @param {IconName} [icon]
 */
export function createFileSummary(name, length, button, icon = "file") {
  const text = createElement(
    "div",
    {},
    createElement("bdi", {}, removeDirectionControls(name)),
    createElement("p", {}, formatFileSize(length)),
  );
  return createElement(
    "div",
    { class: "file-summary" },
    createElement("span", { class: "file-icon" }, createIcon(icon)),
    text,
    button,
  );
}

/**
 * @param {Message} message
 * @param {FileInfo} file
 */
export function getAttachment(message, file) {
  const key = `${message.from ? "received" : "sent"}:${message.id}`;
  let element = attachments.get(key)?.deref();
  if (!element) {
    element = createAttachment(message, file);
    attachments.set(key, new WeakRef(element));
    cleanups.register(element, createEntryCleanup(key));
  }
  return element;
}

/**
 * A closure of the caller would keep the element alive.
 * @param {string} key
 */
function createEntryCleanup(key) {
  return () => attachments.get(key)?.deref() || attachments.delete(key);
}

/**
 * @param {Message} message
 * @param {FileInfo} file
 */
function createAttachment({ id, from, may_be_forged }, file) {
  const element = createElement("div", { class: "attachment" });
  const createUrl = async () => {
    const url = URL.createObjectURL(new Blob([await readFile(id)], { type: file.media_type }));
    cleanups.register(element, URL.revokeObjectURL.bind(URL, url));
    return url;
  };
  const showSummary = (/** @type {Child} */ button, /** @type {IconName | undefined} */ icon) =>
    setChildren(element, createFileSummary(icon ? describeFile(file) : file.name, file.length, button, icon));
  const showDownload = () =>
    showSummary(
      createIconButton("download", translate("file.save"), () => saveAttachment(id, file)),
      undefined,
    );
  const showPhoto = () => {
    const image = createElement("img", { alt: translate("file.photo"), onerror: showDownload });
    setChildren(
      element,
      createElement("button", { class: "photo", onclick: () => image.src && openViewer(id, file, image.src) }, image),
    );
    const observer = new IntersectionObserver((entries) => {
      if (!entries.some((entry) => entry.isIntersecting)) return;
      observer.disconnect();
      createUrl().then((url) => (image.src = url), showDownload);
    });
    observer.observe(element);
  };
  const playAudio = async () => {
    const attributes = {
      controls: true,
      autoplay: true,
      "aria-label": translate("file.voiceNote"),
      onerror: showDownload,
    };
    const audio = createElement("audio", { ...attributes, src: await createUrl() });
    setChildren(element, audio);
    audio.focus();
  };
  // A decoder runs on a stranger's file only at the user's request.
  const isTrusted = !from || (findConversation(from)?.is_stranger === false && !may_be_forged);
  if (AUDIO_TYPES.includes(file.media_type))
    showSummary(createIconButton("play", translate("file.play"), playAudio), "microphone");
  else if (!IMAGE_TYPES.includes(file.media_type)) showDownload();
  else if (isTrusted) showPhoto();
  else showSummary(createIconButton("show", translate("file.show"), showPhoto), "image");
  return element;
}

/**
 * @param {string} id
 * @param {FileInfo} file
 * @param {string} src
 */ function openViewer(id, file, src) {
  const dialog = openDialog();
  const saveButton = createButton({
    label: translate("file.save"),
    icon: "download",
    run: () => saveAttachment(id, file),
  });
  const content = [
    createElement("img", { src, alt: translate("file.photo") }),
    createElement("div", { class: "form-buttons" }, saveButton),
  ];
  dialog.element.classList.add("viewer");
  // The photo must not outlast a disappearing message.
  const closeIfDeleted = () => readFile(id).catch(dialog.close);
  storeEvents.addEventListener("deletion", closeIfDeleted);
  dialog.element.addEventListener("close", () => storeEvents.removeEventListener("deletion", closeIfDeleted));
  dialog.showStep({ title: translate("file.photo"), content });
}
