// Reading a link from a QR code, with the camera or from a picture. The program decodes it.

import { createElement, setChildren } from "../dom.js";
import { InputError } from "../errors.js";
import { encodeBase64 } from "../files.js";
import { translate } from "../i18n.js";
import { drawImage } from "../photos.js";
import { callMethod } from "../rpc.js";
import { createButton } from "./buttons.js";
import { createErrorNotice, createNotice } from "./feedback.js";
import { createFileField, createTextField } from "./forms.js";
import { openDialog } from "./surfaces.js";

const MAX_FRAME_SIZE_PX = 1920;
const FRAME_INTERVAL_MS = 200;

/**
 * Returns a field for a link, which can be pasted or scanned.
 * @param {string} label
 * @param {string} hint
 * @param {{isOptional?: boolean}} [options]
 */
export function createScannableField(label, hint, { isOptional } = {}) {
  const field = createTextField(label, { isCode: true, rowCount: 3, hint, isOptional });
  const run = () => openScanner((text) => (field.input.value = text));
  field.element.append(
    createElement(
      "div",
      { class: "button-row" },
      createButton({ label: translate("scanner.open"), icon: "scan", run }),
    ),
  );
  return field;
}

/**
 * @param {Blob | HTMLVideoElement} source
 * @returns {Promise<string | null>}
 */
async function decodeImage(source) {
  const context = await drawImage(source, MAX_FRAME_SIZE_PX);
  const { width, height } = context.canvas;
  const { data } = context.getImageData(0, 0, width, height);
  const greenChannel = new Uint8Array(width * height).map((_, index) => data[4 * index + 1]);
  return (await callMethod("app.decode_qr", { width, base64: await encodeBase64(new Blob([greenChannel])) })).text;
}

/** @param {(text: string) => void} useText */
function openScanner(useText) {
  const dialog = openDialog();
  const video = createElement("video", { class: "camera", autoplay: true, playsinline: true, "aria-hidden": "true" });
  const camera = createElement("div", {}, video);
  const picture = createFileField(translate("scanner.picture"));
  const errorRegion = createElement("div", { class: "form-feedback", role: "alert" });
  const finish = (/** @type {string} */ text) => {
    dialog.close();
    useText(text);
  };
  picture.input.addEventListener("change", async () => {
    const [file] = picture.input.files ?? [];
    const text = file && (await decodeImage(file).catch(() => null));
    if (text) finish(text);
    else setChildren(errorRegion, createErrorNotice(new InputError(translate("scanner.notFound"))));
  });
  dialog.showStep({ title: translate("scanner.open"), content: [camera, picture.element, errorRegion] });
  scanCamera(video, () => dialog.element.open).then(
    (text) => text && finish(text),
    () => setChildren(camera, createNotice({ level: "info", text: translate("scanner.noCamera") })),
  );
}

/**
 * @param {HTMLVideoElement} video
 * @param {() => boolean} isOpen
 */
async function scanCamera(video, isOpen) {
  const stream = await navigator.mediaDevices.getUserMedia({
    video: { facingMode: "environment", width: MAX_FRAME_SIZE_PX },
  });
  video.srcObject = stream;
  try {
    while (isOpen()) {
      const text = video.readyState >= video.HAVE_CURRENT_DATA && (await decodeImage(video));
      if (text) return text;
      await new Promise((resolve) => setTimeout(resolve, FRAME_INTERVAL_MS));
    }
  } finally {
    stream.getTracks().forEach((track) => track.stop());
  }
}
