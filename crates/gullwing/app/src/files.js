// Files that the user selects or saves.

import { createElement } from "./dom.js";

/** The browser has started the download by then. */
const DOWNLOAD_URL_LIFETIME_MS = 60_000;

/**
 * @param {Blob} blob
 * @returns {Promise<string>}
 */
export function encodeBase64(blob) {
  return new Promise((resolve, reject) => {
    const reader = new FileReader();
    reader.onload = () => resolve(String(reader.result).split(",")[1] ?? "");
    reader.onerror = () => reject(reader.error);
    // A media type can contain a comma.
    reader.readAsDataURL(new Blob([blob]));
  });
}

/** @param {string} base64 */
export function decodeBase64(base64) {
  const text = atob(base64);
  const bytes = new Uint8Array(text.length);
  for (let index = 0; index < text.length; index++) bytes[index] = text.charCodeAt(index);
  return bytes;
}

/**
 * Offers `bytes` as a download. Its media type keeps the browser from rendering it.
 * @param {string} name
 * @param {Uint8Array<ArrayBuffer>} bytes
 */
export function saveFile(name, bytes) {
  const url = URL.createObjectURL(new Blob([bytes], { type: "application/octet-stream" }));
  createElement("a", { href: url, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(url), DOWNLOAD_URL_LIFETIME_MS);
}
