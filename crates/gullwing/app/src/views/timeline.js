// The messages of a conversation. The document has only a window of them, around the one in view.

import { createButton, createIconButton } from "../controls/buttons.js";
import { createEmptyState, createErrorNotice, createProgress } from "../controls/feedback.js";
import { createElement, enableArrowNavigation, renderList } from "../dom.js";
import { countDaysSince, formatDay, translate } from "../i18n.js";
import { waitForRelease } from "../input.js";
import { callMethod, ErrorCode, hasErrorCode } from "../rpc.js";
import { applyChange, coalesceCalls, findConversation, getDisplayName, scheduleExpiry, storeEvents } from "../store.js";

import { createMessageItem } from "./message.js";

/** @import {Child, ListItem} from "../dom.js" */
/** @import {Message} from "../types.js" */

/** The number of messages on each side of the one in view. */
const HALF_WINDOW_LENGTH = 50;
/** The window moves when the view is this near to its edge. */
const EDGE_DISTANCE_PX = 500;
const PROGRESS_INTERVAL_MS = 500;
const BOTTOM_TOLERANCE_PX = 24;
/** Successive messages of one sender form a run of joined bubbles if they are this close. */
const MAX_RUN_GAP_MS = 180_000;

/**
 * @param {string} name
 * @param {string | undefined} anchorId The message in the middle, or undefined for the newest messages.
 * @returns {Promise<{messages: Message[], hasOlder: boolean, hasNewer: boolean}>}
 */
async function loadWindow(name, anchorId) {
  try {
    const following = anchorId
      ? await callMethod("history", { contact: name, after: anchorId, limit: HALF_WINDOW_LENGTH })
      : [];
    const before = following.length < HALF_WINDOW_LENGTH ? undefined : following.at(-1).id;
    const messages = await callMethod("history", { contact: name, before, limit: 2 * HALF_WINDOW_LENGTH });
    return { messages, hasOlder: messages.length >= 2 * HALF_WINDOW_LENGTH, hasNewer: !!before };
  } catch (error) {
    if (anchorId && hasErrorCode(error, ErrorCode.NOT_FOUND)) return loadWindow(name, undefined);
    throw error;
  }
}

/**
 * @param {string} key
 * @param {string} className
 * @param {unknown} state
 * @param {() => Child | Child[]} buildContent
 * @returns {ListItem}
 */
function createItem(key, className, state, buildContent) {
  return { key, state, build: () => createElement("li", { class: className }, buildContent()) };
}

/**
 * @param {Message[]} messages
 * @param {{firstUnreadId?: string | null, highlightedId?: string}} marks
 */
function listItems(messages, { firstUnreadId, highlightedId }) {
  const days = messages.map((message) => countDaysSince(message.timestamp_ms));
  const continuesRun = (/** @type {number} */ index) => {
    const [previous, message] = [messages[index - 1], messages[index]];
    if (!previous || !message || previous.from !== message.from || message.id === firstUnreadId) return false;
    if (previous.notice || message.notice) return false;
    return days[index - 1] === days[index] && Math.abs(message.timestamp_ms - previous.timestamp_ms) < MAX_RUN_GAP_MS;
  };
  return messages.flatMap((message, index) => {
    const items = [];
    if (days[index] !== days[index - 1]) {
      items.push(createItem(`day:${message.id}`, "day-divider", days[index], () => formatDay(message.timestamp_ms)));
    }
    if (message.id === firstUnreadId && message.from) {
      items.push(createItem("unread", "unread-divider", null, () => translate("conversation.unread")));
    }
    const position = {
      hasPrevious: continuesRun(index),
      hasNext: continuesRun(index + 1),
      isLast: index === messages.length - 1,
    };
    return [...items, createMessageItem(message, { ...position, isHighlighted: message.id === highlightedId })];
  });
}

/**
 * @param {string} name
 * @param {string | undefined} highlightedId The message to show first. The default is the first unread one.
 */
export function createTimeline(name, highlightedId) {
  const firstUnreadId = findConversation(name)?.first_unread_id;
  const list = createElement("ol", { class: "messages" });
  const scroller = createElement(
    "div",
    { class: "timeline-scroller", role: "region", "aria-label": translate("conversation.messages") },
    list,
  );
  const setTabStop = enableArrowNavigation(list, ".message-menu");
  const newestButton = createIconButton("down", translate("conversation.showNewest"), () => showNewest());
  const element = createElement("div", { class: "timeline" }, scroller, newestButton);
  newestButton.classList.add("newest-button");
  newestButton.hidden = true;
  renderList(list, [
    createItem("loading", "timeline-state delayed", null, () => createProgress(translate("common.loading"))),
  ]);

  /** The message to which the next load scrolls. */
  let targetId = highlightedId ?? firstUnreadId ?? undefined;
  let [isAtNewest, hasOlder, hasNewer, markedKey] = [!targetId, false, false, ""];

  let progressTimer = 0;

  const listVisibleMessages = () => {
    const { top, bottom } = scroller.getBoundingClientRect();
    const isVisible = (/** @type {DOMRect} */ bounds) => bounds.bottom > top && bounds.top < bottom;
    const messages = /** @type {HTMLElement[]} */ ([...list.querySelectorAll("[data-id]")]);
    return messages.filter((message) => isVisible(message.getBoundingClientRect()));
  };
  const findMessage = (/** @type {string | undefined} */ id) => list.querySelector(`[data-id="${id}"]`);
  const getBottomDistance = () => scroller.scrollHeight - scroller.scrollTop - scroller.clientHeight;

  const markRead = () => {
    const conversation = findConversation(name);
    if (!conversation?.unread_count || !document.hasFocus() || document.hidden) return;
    const id = listVisibleMessages().at(-1)?.dataset.id;
    const key = `${id}:${conversation.unread_count}:${conversation.first_unread_id}`;
    if (!id || key === markedKey) return;
    markedKey = key;
    applyChange("conversation.mark_read", { id }).catch((error) => {
      if (!hasErrorCode(error, ErrorCode.NOT_FOUND)) throw error;
    });
  };
  const updatePosition = () => {
    isAtNewest = !hasNewer && getBottomDistance() < BOTTOM_TOLERANCE_PX;
    newestButton.hidden = isAtNewest;
    markRead();
  };

  /** @param {ListItem[]} items */
  const renderItems = (items) => {
    const anchors = listVisibleMessages().map((message) => ({
      id: message.dataset.id,
      top: message.getBoundingClientRect().top,
    }));
    renderList(list, items);
    setTabStop(-1);
    const target = targetId === firstUnreadId ? list.querySelector(".unread-divider") : findMessage(targetId);
    const anchor = anchors.find(({ id }) => findMessage(id));
    if (target) target.scrollIntoView({ block: targetId === highlightedId ? "center" : "start" });
    else if (isAtNewest || !anchor) scroller.scrollTop = scroller.scrollHeight;
    else scroller.scrollTop += (findMessage(anchor.id)?.getBoundingClientRect().top ?? 0) - anchor.top;
    targetId = undefined;
  };

  const load = coalesceCalls(async () => {
    const visibleMessages = isAtNewest ? [] : listVisibleMessages();
    try {
      const result = await loadWindow(name, targetId ?? visibleMessages[visibleMessages.length >> 1]?.dataset.id);
      await waitForRelease();
      // The user has asked for the newest messages meanwhile, and that load is queued.
      if (isAtNewest && result.hasNewer) return;
      ({ hasOlder, hasNewer } = result);
      const buildEmptyState = () =>
        createEmptyState(
          "lock",
          translate("sidebar.noMessages"),
          translate(findConversation(name)?.group ? "group.emptyText" : "conversation.emptyText", {
            name: getDisplayName(name),
          }),
        );
      const items = listItems(result.messages, { firstUnreadId, highlightedId });
      renderItems(items.length ? items : [createItem("empty", "timeline-state", null, buildEmptyState)]);
      updatePosition();

      clearTimeout(progressTimer);
      if (result.messages.some((message) => message.progress)) progressTimer = setTimeout(reload, PROGRESS_INTERVAL_MS);
      scheduleExpiry(result.messages);
    } catch (error) {
      const buildError = () => [
        createErrorNotice(error),
        createButton({ label: translate("common.retry"), run: load }),
      ];
      renderList(list, [createItem("error", "timeline-state stack", String(error), buildError)]);
    }
  });
  const showNewest = () => {
    isAtNewest = true;
    return load();
  };

  scroller.addEventListener("scroll", () => {
    updatePosition();
    if ((hasOlder && scroller.scrollTop < EDGE_DISTANCE_PX) || (hasNewer && getBottomDistance() < EDGE_DISTANCE_PX))
      void load();
  });
  const resizeObserver = new ResizeObserver(() => isAtNewest && (scroller.scrollTop = scroller.scrollHeight));
  resizeObserver.observe(scroller);
  resizeObserver.observe(list);
  const reload = () => (element.isConnected ? void load() : storeEvents.removeEventListener("stale", reload));
  storeEvents.addEventListener("stale", reload);
  void load();
  return { element, showNewest, update: markRead };
}
