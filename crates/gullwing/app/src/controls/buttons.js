// Buttons and menus.

import { createElement, createIcon, enableArrowNavigation } from "../dom.js";

/** @import {IconName} from "../dom.js" */

/**
 * @typedef {object} Action
 * @property {string} label
 * @property {() => unknown} run
 * @property {IconName} [icon]
 * @property {"primary" | "danger" | "quiet"} [style]
 */

const MENU_MARGIN_PX = 8;

/**
 * Returns a button that shows a spinner, and ignores clicks, until the promise of its action has settled.
 * @param {Action} action
 */
export function createButton({ label, run, icon, style }) {
  const onclick = async () => {
    if (button.ariaDisabled) return;
    button.ariaDisabled = "true";
    try {
      await run();
    } finally {
      button.ariaDisabled = null;
    }
  };
  const attributes = { type: "button", class: `button ${style ?? ""}`, onclick };
  const button = createElement("button", attributes, icon && createIcon(icon), createElement("span", {}, label));
  return button;
}

/**
 * @param {IconName} icon
 * @param {string} label
 * @param {() => unknown} run
 */
export function createIconButton(icon, label, run) {
  const attributes = { type: "button", class: "icon-button", "aria-label": label, title: label, onclick: () => run() };
  return createElement("button", attributes, createIcon(icon));
}

/**
 * @param {IconName} icon
 * @param {string} label
 * @param {() => (Action | false)[]} listActions
 */
export function createMenuButton(icon, label, listActions) {
  const button = createIconButton(icon, label, () => showMenu(button, listActions()));
  button.ariaHasPopup = "menu";
  return button;
}

/**
 * @param {HTMLElement} anchor
 * @param {(Action | false)[]} actions
 */
function showMenu(anchor, actions) {
  const createItem = (/** @type {Action} */ { label, run, icon, style }) => {
    const onclick = () => {
      menu.hidePopover();
      return run();
    };
    return createElement(
      "button",
      { role: "menuitem", class: style, tabindex: -1, onclick },
      icon && createIcon(icon),
      label,
    );
  };
  const items = actions.filter((action) => action !== false).map(createItem);
  const menu = createElement(
    "div",
    { class: "menu", role: "menu", popover: "auto", "aria-label": anchor.ariaLabel },
    items,
  );
  menu.addEventListener("beforetoggle", (event) => {
    anchor.ariaExpanded = String(event.newState === "open");
    if (event.newState === "closed" && menu.contains(document.activeElement)) anchor.focus();
  });
  menu.addEventListener("toggle", (event) => event.newState === "closed" && menu.remove());
  menu.addEventListener("keydown", (event) => event.key === "Tab" && menu.hidePopover());
  (anchor.closest("dialog, main, nav") ?? document.body).append(menu);
  menu.showPopover();
  const [bounds, { offsetWidth, offsetHeight }] = [anchor.getBoundingClientRect(), menu];
  const left = bounds.left < innerWidth / 2 ? bounds.left : bounds.right - offsetWidth;
  const fitsBelow = bounds.bottom + offsetHeight + MENU_MARGIN_PX < innerHeight;
  menu.style.left = `${Math.max(MENU_MARGIN_PX, Math.min(left, innerWidth - offsetWidth - MENU_MARGIN_PX))}px`;
  menu.style.top = `${Math.max(MENU_MARGIN_PX, fitsBelow ? bounds.bottom + 4 : bounds.top - offsetHeight - 4)}px`;
  enableArrowNavigation(menu, "button")(0);
  items[0].focus();
}

/**
 * Returns a large button with an explanation, as one of several ways to continue.
 * @param {IconName} icon
 * @param {string} title
 * @param {string} description
 * @param {() => unknown} run
 */
export function createChoice(icon, title, description, run) {
  return createElement(
    "button",
    { type: "button", class: "choice", onclick: () => run() },
    createElement("span", { class: "choice-icon" }, createIcon(icon)),
    createElement(
      "span",
      { class: "choice-text" },
      createElement("strong", {}, title),
      createElement("span", {}, description),
    ),
    createIcon("chevron"),
  );
}
