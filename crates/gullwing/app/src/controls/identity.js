// How a contact or a link is shown.

import { createElement, createIcon, createSvg } from "../dom.js";
import { translate } from "../i18n.js";
import { callMethod } from "../rpc.js";
import { createButton } from "./buttons.js";
import { copyText } from "./feedback.js";

/** @import {Conversation} from "../types.js" */

const AVATAR_COLOR_COUNT = 8;
/** The light margin that a scanner needs, in modules. */
const QR_QUIET_ZONE = 4;
const segmenter = new Intl.Segmenter();

/**
 * Returns the class of the color that stands for `name`.
 * @param {string} name
 */
export function selectColor(name) {
  const hash = [...name].reduce((sum, character) => (sum * 31 + (character.codePointAt(0) ?? 0)) % 1_000_003, 0);
  return `color-${hash % AVATAR_COLOR_COUNT}`;
}

/** @param {Conversation} conversation */
export function createAvatar({ name, group, is_stranger, is_blocked, revoked_contact }) {
  if (is_blocked || is_stranger || revoked_contact) {
    const icon = createIcon(is_blocked ? "block" : revoked_contact ? "alert" : "user");
    return createElement("span", { class: "avatar", "aria-hidden": "true" }, icon);
  }
  const getInitial = (/** @type {string} */ word) => segmenter.segment(word).containing(0)?.segment.toUpperCase();
  const words = name.split(" ").filter((word, index) => index === 0 || /^\p{L}/u.test(word));
  // The non-joiner keeps two Arabic initials from forming a word.
  const initials = words.slice(0, 2).map(getInitial).join("\u200c");
  return createElement(
    "span",
    { class: `avatar ${selectColor(name)}`, "aria-hidden": "true" },
    group ? createIcon("group") : initials,
  );
}

/**
 * Returns the QR code and the text of `link`, with a button that copies it.
 * @param {string} link
 */
export async function createLinkCard(link) {
  /** @type {{width: number, modules: string}} */
  const { width, modules } = await callMethod("app.encode_qr", { text: link });
  const drawModule = (/** @type {string} */ module, /** @type {number} */ index) =>
    module === "1" ? `M${(index % width) + QR_QUIET_ZONE} ${Math.floor(index / width) + QR_QUIET_ZONE}h1v1h-1z` : "";
  const code = createSvg("", width + 2 * QR_QUIET_ZONE, Array.from(modules, drawModule).join(""));
  return createElement(
    "div",
    { class: "link-card stack" },
    createElement("div", { class: "qr-code", role: "img", "aria-label": translate("link.qrCode") }, code),
    createElement("p", { class: "link-text code", dir: "ltr" }, link),
    createButton({ label: translate("link.copy"), icon: "copy", style: "primary", run: () => copyText(link) }),
  );
}
