// The search field, and the messages that match its text.

import { createButton } from "../controls/buttons.js";
import { announce, createEmptyState, createErrorNotice, createProgress } from "../controls/feedback.js";
import { createElement, createIcon } from "../dom.js";
import { translate } from "../i18n.js";
import { callMethod } from "../rpc.js";
import { coalesceCalls, scheduleExpiry, store, storeEvents } from "../store.js";

/** @import {Child, ListItem} from "../dom.js" */
/** @import {Message} from "../types.js" */

const PAGE_LENGTH = 30;
/** A search can read the whole history, so it waits for a pause in the typing. */
const TYPING_PAUSE_MS = 150;
const SNIPPET_PREFIX_LENGTH = 16;
const SNIPPET_SUFFIX_LENGTH = 100;

/**
 * @param {() => void} onChange
 * @param {() => boolean} isOrderHeld Whether a new result must wait, because it would move the others.
 */
export function createSearch(onChange, isOrderHeld) {
  /** @type {{text: string, messages: Message[], hasMore: boolean, error?: unknown}} */
  let result = { text: "", messages: [], hasMore: false };
  let [limit, timer] = [PAGE_LENGTH, 0];
  const label = translate("search.label");
  const input = createElement("input", {
    type: "search",
    placeholder: label,
    "aria-label": label,
    dir: "auto",
    autocomplete: "off",
  });
  const getText = () => input.value.trim();
  const loadMessages = coalesceCalls(async () => {
    const [text, requestedCount] = [getText(), limit];
    try {
      const messages = text ? await callMethod("history", { search: text, limit: requestedCount }) : [];
      if (text && text !== result.text) announce(translate("search.count", { count: messages.length }));
      scheduleExpiry(messages);
      result = { text, messages: messages.reverse(), hasMore: messages.length >= requestedCount };
    } catch (error) {
      result = { text, messages: [], hasMore: false, error };
    }
    onChange();
  });
  const restartSearch = () => {
    limit = PAGE_LENGTH;
    clearTimeout(timer);
    timer = setTimeout(loadMessages, TYPING_PAUSE_MS);
    onChange();
  };
  input.addEventListener("input", restartSearch);
  input.addEventListener("keydown", (event) => {
    if (event.key !== "Escape" || !input.value) return;
    event.preventDefault();
    input.value = "";
    restartSearch();
  });
  storeEvents.addEventListener("deletion", () => getText() && loadMessages());
  // A search can read the whole history, so it is repeated only when a conversation has a new last message.
  let lastIds = "";
  storeEvents.addEventListener("change", () => {
    if (isOrderHeld()) return;
    const previousIds = lastIds;
    lastIds = store.conversations.map(({ last_message }) => last_message?.id).join();
    if (lastIds !== previousIds && getText()) void loadMessages();
  });

  /**
   * Returns the item below the results.
   * @param {boolean} hasOtherResults
   * @returns {ListItem}
   */
  const createFooterItem = (hasOtherResults) => {
    const { text, messages, hasMore, error } = result;
    const [isRunning, isEmpty] = [text !== getText(), !messages.length && !hasOtherResults];
    const showMore = () => {
      limit *= 2;
      return loadMessages();
    };
    const buildContent = () => {
      if (isRunning) return createProgress(translate("search.progress"));
      if (error) return createErrorNotice(error);
      if (isEmpty)
        return createEmptyState("search", translate("search.emptyTitle"), translate("search.emptyText", { text }));
      return hasMore && createButton({ label: translate("search.more"), style: "quiet", run: showMore });
    };
    const build = () => createElement("li", { class: "list-footer" }, buildContent());
    return { key: "footer", state: [isRunning, text, isEmpty, hasMore, !error], build };
  };
  const element = createElement("div", { class: "search", role: "search" }, createIcon("search"), input);
  return {
    element,
    input,
    getText,
    listMessages: () => (result.text === getText() ? result.messages : []),
    createFooterItem,
  };
}

/** @param {string} text */
function foldText(text) {
  return text
    .normalize("NFKD")
    .toLowerCase()
    .replace(/[\p{Mn}\p{Cf}]/gu, "")
    .replace(/\s/gu, " ");
}

/**
 * @param {string} text
 * @param {string} searchText
 */
export function hasMatch(text, searchText) {
  return foldText(text).includes(foldText(searchText));
}

/**
 * Returns the part of `text` around its first match, which is marked. The program equates a few more spellings than
 * `foldText`, and for those nothing is marked.
 * @param {string} text
 * @param {string} searchText
 * @returns {Child[]}
 */
export function createSnippet(text, searchText) {
  const [characters, pattern] = [[...text], foldText(searchText)];
  const foldedCharacters = characters.map(foldText);
  const sourceIndexes = foldedCharacters.flatMap((folded, index) => Array(folded.length).fill(index));
  const offset = foldedCharacters.join("").indexOf(pattern);
  if (offset < 0 || !pattern) return [text.slice(0, SNIPPET_SUFFIX_LENGTH)];
  const [start, end] = [sourceIndexes[offset], sourceIndexes[offset + pattern.length] ?? characters.length];
  const slice = (/** @type {number} */ from, /** @type {number} */ to) =>
    characters.slice(Math.max(0, from), to).join("");
  const prefix = (start > SNIPPET_PREFIX_LENGTH ? "…" : "") + slice(start - SNIPPET_PREFIX_LENGTH, start);
  return [prefix, createElement("mark", {}, slice(start, end)), slice(end, end + SNIPPET_SUFFIX_LENGTH)];
}
