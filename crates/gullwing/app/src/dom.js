// The construction of elements. A string always becomes a text node, so nothing is ever parsed as markup.

import { ICON_PATHS } from "./icons.js";

/** @typedef {Node | string | false | null | undefined} Child */
/** @typedef {keyof typeof ICON_PATHS} IconName */

const SVG_NAMESPACE = "http://www.w3.org/2000/svg";

/**
 * @template {keyof HTMLElementTagNameMap} T
 * @param {T} tag
 * @param {Record<string, string | number | boolean | null | undefined | ((event: any) => unknown)>} [attributes]
 *   A function under `onNAME` listens for the event NAME. False and absent values are omitted.
 * @param {...(Child | Child[])} children
 */
export function createElement(tag, attributes = {}, ...children) {
  const element = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name.slice(2), value);
    else if (value !== false && value != null) element.setAttribute(name, value === true ? "" : String(value));
  }
  setChildren(element, ...children);
  return element;
}

/**
 * @param {Element} element
 * @param {...(Child | Child[])} children
 */
export function setChildren(element, ...children) {
  element.replaceChildren(...children.flat().filter((child) => child !== false && child != null));
}

/**
 * @param {string} className
 * @param {number} width The width and height of the coordinate system.
 * @param {string} outline
 */
export function createSvg(className, width, outline) {
  const svg = document.createElementNS(SVG_NAMESPACE, "svg");
  svg.setAttribute("class", className);
  svg.setAttribute("viewBox", `0 0 ${width} ${width}`);
  svg.setAttribute("aria-hidden", "true");
  svg.appendChild(document.createElementNS(SVG_NAMESPACE, "path")).setAttribute("d", outline);
  return svg;
}

/** @param {IconName} name */
export function createIcon(name) {
  return createSvg(`icon icon-${name}`, 24, ICON_PATHS[name]);
}

let lastId = 0;

export function generateId() {
  return `element-${++lastId}`;
}

/**
 * @typedef {object} ListItem
 * @property {string} key
 * @property {unknown} state Everything that the element shows. It is built again only if the JSON of this changes.
 * @property {() => HTMLElement} build
 */

/** @type {WeakMap<Element, Map<string, {version: string, element: HTMLElement}>>} */
const renderedLists = new WeakMap();
/** @type {WeakMap<Element, HTMLElement>} */
const buttonSuccessors = new WeakMap();

/**
 * Records which button of `element` stands for each of `previousElement`: the one with its label, or its index.
 * @param {HTMLElement} previousElement
 * @param {HTMLElement} element
 */
function linkButtons(previousElement, element) {
  const describeButton = (/** @type {HTMLElement} */ button) =>
    `${button.closest("li")?.querySelector("strong")?.textContent}:${button.ariaLabel ?? button.textContent}`;
  const [previousButtons, buttons] = [previousElement, element].map((item) => [...item.querySelectorAll("button")]);
  for (const [index, previous] of previousButtons.entries()) {
    const successor =
      buttons.find((button) => describeButton(button) === describeButton(previous)) ??
      (buttons.length === previousButtons.length ? buttons[index] : undefined);
    if (successor) buttonSuccessors.set(previous, successor);
  }
}

/**
 * Focuses `element`, or the button that `renderList` has put in its position. Returns whether one is in the document.
 * @param {Element | null | undefined} element
 */
export function restoreFocus(element) {
  while (element && !element.isConnected) element = buttonSuccessors.get(element);
  if (element instanceof HTMLElement) element.focus({ preventScroll: true });
  return !!element;
}

/**
 * Makes `items` the children of `container`. Unchanged ones keep their elements, and so the selection and the focus.
 * @param {HTMLElement} container
 * @param {ListItem[]} items
 */
export function renderList(container, items) {
  const previousEntries = renderedLists.get(container) ?? new Map();
  const focusedElement = container.contains(document.activeElement) ? document.activeElement : null;
  const entries = new Map();
  for (const { key, state, build } of items) {
    const [previous, version] = [previousEntries.get(key), JSON.stringify(state)];
    const entry = previous?.version === version ? previous : { version, element: build() };
    if (previous && previous !== entry) linkButtons(previous.element, entry.element);
    entries.set(key, entry);
  }
  for (const [key, entry] of previousEntries) if (entries.get(key) !== entry) entry.element.remove();
  let next = container.firstElementChild;
  for (const { element } of entries.values()) {
    if (element === next) next = element.nextElementSibling;
    else container.insertBefore(element, next);
  }
  renderedLists.set(container, entries);
  if (document.activeElement !== focusedElement) restoreFocus(focusedElement);
}

/**
 * Makes the elements that match `selector` one tab stop, within which the arrow keys move.
 * @param {HTMLElement} container
 * @param {string} selector Its elements must have a tabindex of -1.
 * @returns {(preferredIndex: number) => void} A function to call after each change of the elements.
 */
export function enableArrowNavigation(container, selector) {
  const listItems = () => /** @type {HTMLElement[]} */ ([...container.querySelectorAll(selector)]);
  const setTabStop = (/** @type {number} */ preferredIndex) => {
    const items = listItems();
    const tabStop = items.find((item) => item === document.activeElement) ?? items.at(preferredIndex);
    for (const item of items)
      if ((item.tabIndex === 0) !== (item === tabStop)) item.tabIndex = item === tabStop ? 0 : -1;
  };
  container.addEventListener("keydown", (event) => {
    const items = listItems();
    const index = items.findIndex((item) => item === event.target);
    const target = { ArrowUp: index - 1, ArrowDown: index + 1, Home: 0, End: items.length - 1 }[event.key];
    if (index < 0 || target === undefined || event.altKey) return;
    event.preventDefault();
    items[target]?.focus();
    setTabStop(index);
  });
  return setTabStop;
}
