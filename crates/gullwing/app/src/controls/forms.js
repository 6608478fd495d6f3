// Fields, and forms that show their progress and their errors.

import { createElement, createIcon, generateId, setChildren } from "../dom.js";
import { convertError, InputError } from "../errors.js";
import { translate } from "../i18n.js";
import { createButton, createIconButton } from "./buttons.js";
import { createErrorNotice, createProgress } from "./feedback.js";

/** @import {Child} from "../dom.js" */
/** @import {Action} from "./buttons.js" */

/**
 * @typedef {object} FieldOptions
 * @property {string} [hint]
 * @property {string} [value]
 * @property {string} [placeholder]
 * @property {boolean} [isOptional]
 * @property {boolean} [isCode] Whether the value is a link or a code, which reads from left to right in any language.
 * @property {number} [rowCount] Makes the field multi-line.
 */

/**
 * @template {HTMLElement} T
 * @param {string} label
 * @param {T} input
 * @param {string | undefined} hint
 * @param {Child} [control] The element that contains `input`.
 */
function wrapInput(label, input, hint, control = input) {
  input.id = generateId();
  const hintElement = hint ? createElement("p", { class: "hint", id: generateId() }, hint) : undefined;
  if (hintElement) input.setAttribute("aria-describedby", hintElement.id);
  const labelElement = createElement("label", { for: input.id }, label);
  return { element: createElement("div", { class: "field" }, labelElement, control, hintElement), input };
}

/**
 * @param {string} label
 * @param {FieldOptions} [options]
 */
export function createTextField(label, { hint, value = "", placeholder, isOptional, isCode, rowCount } = {}) {
  const input = createElement(rowCount ? "textarea" : "input", {
    class: isCode ? "input code" : "input",
    dir: isCode ? "ltr" : "auto",
    rows: rowCount,
    required: !isOptional,
    placeholder,
    autocomplete: "off",
    autocapitalize: "off",
  });
  input.value = value;
  return wrapInput(label, input, hint);
}

/**
 * @param {string} label
 * @param {string} [hint]
 */
export function createPassphraseField(label, hint) {
  const attributes = {
    class: "input",
    type: "password",
    dir: "auto",
    required: true,
    autocomplete: "off",
    autocapitalize: "off",
  };
  const input = createElement("input", attributes);
  const toggle = createIconButton("show", translate("common.showText"), () => {
    const isShown = input.type === "password";
    input.type = isShown ? "text" : "password";
    toggle.ariaPressed = String(isShown);
    setChildren(toggle, createIcon(isShown ? "hide" : "show"));
  });
  toggle.ariaPressed = "false";
  return wrapInput(label, input, hint, createElement("div", { class: "input-group" }, input, toggle));
}

/**
 * @param {string} label
 * @param {{hint?: string, isMultiple?: boolean, isOptional?: boolean}} [options]
 */
export function createFileField(label, { hint, isMultiple, isOptional } = {}) {
  const name = createElement("span", { dir: "auto" }, translate("common.chooseFile"));
  const onchange = () => {
    const names = Array.from(input.files ?? [], (file) => file.name);
    setChildren(name, names.join(", ") || translate("common.chooseFile"));
    control.classList.toggle("has-file", names.length > 0);
  };
  const input = createElement("input", { type: "file", required: !isOptional, multiple: isMultiple, onchange });
  const control = createElement("div", { class: "file-input" }, createIcon("upload"), name, input);
  return wrapInput(label, input, hint, control);
}

/**
 * @param {string} label
 * @param {{type?: "checkbox" | "radio", name?: string, isChecked?: boolean, hint?: string}} [options]
 */
export function createOption(label, { type = "checkbox", name, isChecked, hint } = {}) {
  const input = createElement("input", { type, name, checked: isChecked });
  const text = createElement(
    "span",
    {},
    createElement("bdi", {}, label),
    hint && createElement("span", { class: "hint" }, hint),
  );
  return { element: createElement("label", { class: "option" }, input, text), input };
}

/**
 * @param {string} legend
 * @param {...(Child | Child[])} children
 */
export function createFieldset(legend, ...children) {
  return createElement("fieldset", { class: "field" }, createElement("legend", {}, legend), ...children);
}

/**
 * Awaits a step of a submission that changes nothing. If the user leaves the form meanwhile, it rejects.
 * @typedef {<T>(step: Promise<T>) => Promise<T>} RunCancellable
 */

/**
 * Returns whether `container` has a form whose submission cannot be cancelled.
 * @param {Element} container
 */
export function hasCommittingForm(container) {
  return !!container.querySelector("form.is-committing");
}

/**
 * @typedef {object} FormOptions
 * @property {Child[]} content
 * @property {string} submitLabel
 * @property {(showProgress: (label: string) => void, runCancellable: RunCancellable) => unknown} submit
 *   While it runs, the form offers no way to leave it, because that would not stop it.
 * @property {boolean} [isDangerous]
 * @property {Action} [secondaryAction]
 */

/** @param {FormOptions} options */
export function createForm({ content, submitLabel, submit, isDangerous, secondaryAction }) {
  const errorRegion = createElement("div", { class: "form-feedback", role: "alert" });
  const progressRegion = createElement("div", { class: "form-feedback", "aria-live": "polite" });
  const submitButton = createElement(
    "button",
    { class: `button ${isDangerous ? "danger" : "primary"}` },
    createElement("span", {}, submitLabel),
  );
  const secondaryButton = secondaryAction && createButton(secondaryAction);
  secondaryButton?.classList.add("leaves-form");
  const buttons = createElement("div", { class: "form-buttons" }, secondaryButton, submitButton);
  /** @type {RunCancellable} */
  const runCancellable = async (step) => {
    form.classList.remove("is-committing");
    const result = await step;
    if (!form.checkVisibility()) throw new Error("the form was closed");
    form.classList.add("is-committing");
    return result;
  };
  const clearError = () => {
    setChildren(errorRegion);
    form.querySelector("[aria-invalid]")?.removeAttribute("aria-invalid");
  };
  const onsubmit = async (/** @type {Event} */ event) => {
    event.preventDefault();
    if (submitButton.ariaDisabled) return;
    submitButton.ariaDisabled = "true";
    form.classList.add("is-committing");
    clearError();
    try {
      checkRequiredInputs(form);
      await submit((label) => setChildren(progressRegion, createProgress(label)), runCancellable);
    } catch (error) {
      const { input } = convertError(error);
      const field = input?.closest(".field");
      if (field) field.append(errorRegion);
      else buttons.before(errorRegion);
      setChildren(errorRegion, createErrorNotice(error));
      input?.setAttribute("aria-invalid", "true");
      input?.focus();
      errorRegion.scrollIntoView({ block: "nearest" });
    } finally {
      submitButton.ariaDisabled = null;
      form.classList.remove("is-committing");
      setChildren(progressRegion);
    }
  };
  const form = createElement(
    "form",
    { class: "stack", novalidate: true, onsubmit, oninput: clearError },
    content,
    errorRegion,
    progressRegion,
    buttons,
  );
  return form;
}

/** @param {HTMLFormElement} form */
function checkRequiredInputs(form) {
  const inputs = /** @type {HTMLInputElement[]} */ ([...form.querySelectorAll("[required]")]);
  const emptyInput = inputs.find((input) => !input.value.trim() && !input.closest("[hidden]"));
  if (emptyInput) throw new InputError(translate("error.required"), emptyInput);
}
