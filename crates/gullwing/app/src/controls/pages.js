// The layout of the settings and similar pages.

import { createElement, createIcon, generateId, renderList } from "../dom.js";
import { createButton } from "./buttons.js";

/** @import {IconName, ListItem} from "../dom.js" */
/** @import {View} from "../types.js" */
/** @import {Action} from "./buttons.js" */

/** @typedef {{icon: IconName, title: string, text: string, actions: (Action | false)[]}} Row */

/**
 * @param {string} title
 * @param {HTMLElement} backButton
 * @param {() => ListItem[]} listItems
 * @returns {View}
 */
export function createPage(title, backButton, listItems) {
  const heading = createElement("h2", { tabindex: -1 }, title);
  const content = createElement("div", { class: "page-content stack" });
  const bar = createElement("div", { class: "bar" }, backButton, heading);
  const element = createElement(
    "div",
    { class: "page" },
    bar,
    createElement("div", { class: "page-scroller" }, content),
  );
  return { element, update: () => renderList(content, listItems()), focus: () => heading.focus() };
}

/**
 * @param {string} title
 * @param {Row[]} rows
 * @returns {ListItem}
 */
export function createSectionItem(title, rows) {
  const build = () =>
    createElement(
      "section",
      {},
      createElement("h3", {}, title),
      createElement("ul", { class: "card" }, rows.map(createRow)),
    );
  return { key: title, state: rows, build };
}

/** @param {Row} row */
function createRow({ icon, title, text, actions }) {
  const titleId = generateId();
  const buttons = actions.filter((action) => action !== false).map(createButton);
  for (const button of buttons) button.setAttribute("aria-describedby", titleId);
  return createElement(
    "li",
    { class: "card-row" },
    createIcon(icon),
    createElement(
      "div",
      { class: "card-text" },
      createElement("strong", { id: titleId }, createElement("bdi", {}, title)),
      createElement("p", { class: "hint" }, text),
    ),
    createElement("div", { class: "button-row" }, buttons),
  );
}
