// Dialogs and full-window screens. Both show one step of a procedure at a time.

import { createElement, generateId, restoreFocus, setChildren } from "../dom.js";
import { translate } from "../i18n.js";
import { createIconButton } from "./buttons.js";
import { createForm, hasCommittingForm } from "./forms.js";

/** @import {Child} from "../dom.js" */
/** @import {FormOptions} from "./forms.js" */

/**
 * @typedef {object} Step
 * @property {string} title
 * @property {string} [text]
 * @property {Child[]} content
 * @property {() => void} [goBack]
 * @property {boolean} [hasLogo]
 * @property {[number, number]} [position] The step's number, and the number of steps.
 */

/** @typedef {(step: Step) => void} ShowStep */

/**
 * @param {HTMLElement} container
 * @param {HTMLElement} heading It gets the focus if `container` has no text field.
 */
function focusStep(container, heading) {
  const input = container.querySelector("input:not([type]), input[type=password], textarea");
  const isFirstControl = input instanceof HTMLElement && input === container.querySelector("input, textarea");
  (isFirstControl ? input : heading).focus();
}

/**
 * @param {"back" | "close"} icon
 * @param {() => void} leave
 */
function createLeaveButton(icon, leave) {
  const button = createIconButton(icon, translate(icon === "back" ? "common.back" : "common.close"), leave);
  button.classList.add("leaves-form");
  return button;
}

/** @param {...Child} children */
export function replaceDocument(...children) {
  setChildren(document.body, ...children);
}

/** @type {ShowStep} */
export function showScreen({ title, text, content, goBack, hasLogo, position }) {
  const heading = createElement("h1", { tabindex: -1 }, title);
  const navigation = createElement(
    "div",
    { class: "screen-navigation" },
    goBack && createLeaveButton("back", goBack),
    position && createElement("span", {}, translate("common.step", { number: position[0], count: position[1] })),
  );
  const card = createElement(
    "div",
    { class: hasLogo ? "screen-card stack has-logo" : "screen-card stack" },
    (goBack || position) && navigation,
    hasLogo && createElement("img", { class: "logo", src: "/logo.svg", alt: "" }),
    createElement("header", {}, heading, text && createElement("p", { class: "lead" }, text)),
    content,
  );
  replaceDocument(createElement("main", { class: "screen" }, card));
  focusStep(card, heading);
}

/** Opens an empty modal dialog. */
export function openDialog() {
  const headingId = generateId();
  const dialog = createElement("dialog", {
    class: "dialog",
    "aria-labelledby": headingId,
  });
  const opener = document.activeElement;
  // A browser ignores the second `preventDefault` of a `cancel` event, but none of the key.
  const blockEscape = (/** @type {KeyboardEvent} */ event) =>
    event.key === "Escape" && hasCommittingForm(dialog) && event.preventDefault();
  addEventListener("keydown", blockEscape, true);
  dialog.addEventListener("close", () => {
    removeEventListener("keydown", blockEscape, true);
    dialog.remove();
    if (document.activeElement === document.body) restoreFocus(opener);
    const otherDialog = [...document.querySelectorAll("dialog[open]")].at(-1);
    if (document.activeElement === document.body) otherDialog?.querySelector("h2")?.focus();
    dispatchEvent(new Event("dialogclose"));
  });
  const close = () => dialog.close();
  /** @type {ShowStep} */
  const showStep = ({ title, text, content, goBack }) => {
    const heading = createElement("h2", { id: headingId, tabindex: -1 }, title);
    const backButton = goBack && createLeaveButton("back", goBack);
    const header = createElement(
      "div",
      { class: "dialog-header" },
      backButton,
      heading,
      createLeaveButton("close", close),
    );
    const body = createElement(
      "div",
      { class: "dialog-body stack" },
      text && createElement("p", { class: "lead" }, text),
      content,
    );
    setChildren(dialog, header, body);
    if (dialog.isConnected && !dialog.open) dialog.showModal();
    focusStep(body, heading);
  };
  document.body.append(dialog);
  return { showStep, close, element: dialog };
}

/**
 * Opens a dialog with one form, which closes once `submit` has succeeded.
 * @param {{title: string, text?: string} & Omit<FormOptions, "content"> & {content?: Child[]}} options
 */
export function openFormDialog({ title, text, content = [], submit, ...options }) {
  const dialog = openDialog();
  const form = createForm({
    content,
    secondaryAction: { label: translate("common.cancel"), run: dialog.close },
    ...options,
    submit: async (showProgress, runCancellable) => {
      await submit(showProgress, runCancellable);
      dialog.close();
    },
  });
  dialog.showStep({ title, text, content: [form] });
  return dialog;
}
