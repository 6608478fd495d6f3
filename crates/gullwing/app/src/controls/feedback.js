// Notices, progress, toasts and announcements for screen readers.

import { createElement, createIcon } from "../dom.js";
import { convertError } from "../errors.js";
import { translate } from "../i18n.js";
import { createButton } from "./buttons.js";

/** @import {Child, IconName} from "../dom.js" */
/** @import {Action} from "./buttons.js" */

/**
 * @typedef {object} Notice
 * @property {"info" | "warning" | "danger" | "success"} level
 * @property {string} text
 * @property {string} [title]
 * @property {string} [detail] The program's own message, in English.
 * @property {IconName} [icon]
 * @property {Action[]} [actions]
 */

/** @type {Record<Notice["level"], IconName>} */
const NOTICE_ICONS = { info: "info", warning: "alert", danger: "error", success: "shieldCheck" };
const TOAST_DURATION_MS = 3000;
const ERROR_TOAST_DURATION_MS = 10_000;
const ANNOUNCEMENT_LIFETIME_MS = 5000;

/** @param {Notice} notice */
export function createNotice({ level, title, text, detail, icon, actions }) {
  return createElement(
    "div",
    { class: `notice ${level}` },
    createIcon(icon ?? NOTICE_ICONS[level]),
    createElement(
      "div",
      { class: "notice-body" },
      title && createElement("strong", {}, title),
      createElement("p", {}, text),
      detail && createElement("p", { class: "detail", lang: "en", dir: "ltr" }, detail),
      actions && createElement("div", { class: "notice-actions" }, actions.map(createButton)),
    ),
  );
}

/**
 * Returns `notices` as the items of `renderList`.
 * @param {Notice[]} notices
 */
export function convertNotices(notices) {
  return notices.map((notice) => ({
    key: notice.title ?? notice.text,
    state: notice,
    build: () => createNotice(notice),
  }));
}

/** @param {unknown} error */
export function createErrorNotice(error) {
  const { message, detail } = convertError(error);
  return createNotice({ level: "danger", text: message, detail });
}

/** @param {string} label */
export function createProgress(label) {
  return createElement("p", { class: "progress", role: "status" }, createElement("span", { class: "spinner" }), label);
}

/**
 * @param {IconName} icon
 * @param {string} title
 * @param {string} text
 * @param {...Child} children
 */
export function createEmptyState(icon, title, text, ...children) {
  return createElement(
    "div",
    { class: "empty-state" },
    createElement("span", { class: "emblem" }, createIcon(icon)),
    createElement("h2", {}, title),
    createElement("p", {}, text),
    children,
  );
}

/**
 * Reads `text` to a user of a screen reader. The live region is in the open dialog, because that makes the rest inert.
 * @param {string} text
 */
export function announce(text) {
  const parent = [...document.querySelectorAll("dialog[open]")].at(-1) ?? document.body;
  const region = createElement("div", { class: "visually-hidden", "aria-live": "polite" });
  parent.append(region);
  // A region announces only the changes after its insertion.
  setTimeout(() => region.append(text), 100);
  setTimeout(() => region.remove(), ANNOUNCEMENT_LIFETIME_MS);
}

/**
 * @param {string} text
 * @param {string} [detail]
 * @param {number} [durationMs]
 */
export function showToast(text, detail, durationMs = TOAST_DURATION_MS) {
  document.querySelector(".toast")?.remove();
  const detailElement = detail && createElement("p", { class: "detail", lang: "en", dir: "ltr" }, detail);
  const toast = createElement("div", { class: "toast", popover: "manual", "aria-hidden": "true" }, text, detailElement);
  document.body.append(toast);
  toast.showPopover();
  announce(text);
  setTimeout(() => toast.remove(), durationMs);
}

/** @param {unknown} error */
export function showErrorToast(error) {
  const { message, detail } = convertError(error);
  showToast(message, detail, ERROR_TOAST_DURATION_MS);
}

/** @param {string} text */
export async function copyText(text) {
  await navigator.clipboard.writeText(text);
  showToast(translate("common.copied"));
}
