// The list of conversations, the search and the warnings about the whole identity.

import { createButton, createIconButton, createMenuButton } from "../controls/buttons.js";
import { convertNotices, createEmptyState } from "../controls/feedback.js";
import { createAvatar } from "../controls/identity.js";
import { createElement, createIcon, enableArrowNavigation, renderList } from "../dom.js";
import { getDraft } from "../drafts.js";
import { formatNumber, formatRecentTime, translate } from "../i18n.js";
import {
  findConversation,
  findTipLine,
  getConversationName,
  getDisplayName,
  listIncomingFiles,
  listShownConversations,
  navigate,
  needsAttention,
  notifyChange,
  store,
} from "../store.js";
import { openAddContactDialog, openOwnLinkDialog } from "./contacts.js";
import { openGroupCreationDialog } from "./groups.js";
import { openInvitationDialog } from "./invitations.js";
import { endSession } from "./lock.js";
import { createStateIcon, describeContent } from "./message.js";
import { createSearch, createSnippet, hasMatch } from "./search.js";
import { listIdentityNotices } from "./warnings.js";

/** @import {Child, IconName, ListItem} from "../dom.js" */
/** @import {Route} from "../store.js" */
/** @import {Conversation, Message} from "../types.js" */

export function createSidebar() {
  const list = createElement("ul", { class: "conversation-list" });
  const notices = createElement("div", { class: "sidebar-notices", "aria-live": "polite" });
  const scroller = createElement("div", { class: "sidebar-scroller" }, list);
  const setTabStop = enableArrowNavigation(list, ".row");
  const search = createSearch(notifyChange, () => isOrderHeld());
  const pageButtons = [
    createPageButton("tip-lines", "inbox", translate("tipLines.title")),
    createPageButton("settings", "settings", translate("settings.title")),
  ];
  const newButton = createMenuButton("compose", translate("sidebar.new"), () => [
    { label: translate("contact.add"), icon: "userAdd", run: openAddContactDialog },
    { label: translate("group.create"), icon: "group", run: openGroupCreationDialog },
    { label: translate("invitation.open"), icon: "mail", run: openInvitationDialog },
    { label: translate("link.own"), icon: "qr", run: openOwnLinkDialog },
  ]);
  const element = createElement(
    "nav",
    { class: "sidebar", "aria-label": translate("sidebar.title") },
    createElement(
      "div",
      { class: "bar" },
      createElement("img", { class: "logo", src: "/logo.svg", alt: "" }),
      createElement("h1", {}, translate("app.name")),
      createIconButton("lock", translate("sidebar.lock"), () => endSession("app.lock")),
      newButton,
    ),
    search.element,
    scroller,
    // Above the list, a new notice would move the rows.
    notices,
    createElement("div", { class: "sidebar-footer" }, pageButtons),
  );
  search.input.addEventListener("keydown", (event) => {
    if (event.key !== "ArrowDown" || event.altKey) return;
    event.preventDefault();
    list.querySelector("button")?.focus();
  });
  let lastOpenedIndex = 0;
  /** @type {Conversation[]} */
  let conversations = [];
  /** The route of the last shortcut. @type {Route | undefined} */
  let shortcutRoute;
  let isHovered = false;
  scroller.addEventListener("pointerenter", () => (isHovered = true));
  scroller.addEventListener("pointerleave", () => {
    isHovered = false;
    notifyChange();
  });
  /** Returns whether the user may be about to choose a row by its position. */
  const isOrderHeld = () => isHovered || shortcutRoute === store.route || !!list.querySelector(":focus-visible");
  const openAdjacent = (/** @type {number} */ offset) => {
    const { route } = store;
    const index = conversations.findIndex(({ name }) => route.kind === "conversation" && route.name === name);
    const conversation = conversations[index < 0 ? 0 : index + offset];
    if (conversation) navigate((shortcutRoute = { kind: "conversation", name: conversation.name }));
  };
  const update = () => {
    const heldConversations = isOrderHeld() ? conversations.flatMap(({ name }) => findConversation(name) ?? []) : [];
    conversations = [...new Set([...heldConversations, ...listShownConversations()])];
    renderList(notices, convertNotices(listIdentityNotices()));
    renderList(list, search.getText() ? listSearchItems(search, conversations) : listConversationItems(conversations));
    const index = [...list.querySelectorAll(".row")].findIndex((row) => row.ariaCurrent);
    if (index >= 0) lastOpenedIndex = index;
    setTabStop(lastOpenedIndex < list.childElementCount && !search.getText() ? lastOpenedIndex : 0);
    for (const button of pageButtons) button.ariaCurrent = button.value === store.route.kind ? "page" : null;
  };
  const focus = () => /** @type {HTMLElement} */ (list.querySelector('[tabindex="0"]') ?? newButton).focus();
  const focusSearch = () => {
    if (!element.checkVisibility()) navigate({ kind: "none" });
    search.input.select();
    search.input.focus();
  };
  return { element, update, focus, focusSearch, openAdjacent };
}

/**
 * @param {"settings" | "tip-lines"} kind
 * @param {IconName} icon
 * @param {string} label
 */
function createPageButton(kind, icon, label) {
  const button = createButton({ label, icon, style: "quiet", run: () => navigate({ kind }) });
  button.value = kind;
  return button;
}

/**
 * @param {string} key
 * @param {unknown} state
 * @param {() => Child} buildContent
 * @returns {ListItem}
 */
function createItem(key, state, buildContent) {
  return { key, state, build: () => createElement("li", {}, buildContent()) };
}

/** @param {Conversation[]} conversations */
function listConversationItems(conversations) {
  if (conversations.length > 0) return conversations.map(createConversationItem);
  const buildEmptyState = () =>
    createEmptyState(
      "message",
      translate("sidebar.emptyTitle"),
      translate("sidebar.emptyText"),
      createButton({ label: translate("contact.add"), style: "primary", run: openAddContactDialog }),
    );
  return [createItem("empty", null, buildEmptyState)];
}

/**
 * @param {ReturnType<typeof createSearch>} search
 * @param {Conversation[]} shownConversations
 */
function listSearchItems(search, shownConversations) {
  const text = search.getText();
  const allConversations = [...new Set([...shownConversations, ...store.conversations])];
  const conversations = allConversations.filter(({ name }) => hasMatch(getDisplayName(name), text));
  const messages = search.listMessages();
  const createHeading = (/** @type {string} */ title) =>
    createItem(`heading:${title}`, null, () => createElement("h2", { class: "list-heading" }, title));
  return [
    ...(conversations.length
      ? [createHeading(translate("sidebar.title")), ...conversations.map(createConversationItem)]
      : []),
    ...(messages.length
      ? [createHeading(translate("search.messages")), ...messages.map((message) => createResultItem(message, text))]
      : []),
    search.createFooterItem(conversations.length > 0),
  ];
}

/**
 * @param {{conversation: Conversation, route: Route, isCurrent: boolean, time?: string, marks?: Child[], preview: Child[], badges?: Child[]}} row
 */
function createRow({ conversation, route, isCurrent, time, marks = [], preview, badges = [] }) {
  const name = createElement("bdi", { class: "row-name" }, getDisplayName(conversation.name));
  return createElement(
    "button",
    { class: "row", tabindex: -1, "aria-current": isCurrent && "true", onclick: () => navigate({ ...route }) },
    createAvatar(conversation),
    createElement(
      "span",
      { class: "row-text" },
      createElement("span", { class: "row-line" }, name, marks, createElement("span", { class: "row-time" }, time)),
      createElement(
        "span",
        { class: "row-line" },
        createElement("span", { class: "row-preview" }, createElement("bdi", {}, preview)),
        badges,
      ),
    ),
  );
}

/** @param {Conversation} conversation */
function createConversationItem(conversation) {
  const { name, last_message: message, unread_count: count } = conversation;
  const isCurrent = store.route.kind === "conversation" && store.route.name === name;
  const [time, tipLine] = [message ? formatRecentTime(message.timestamp_ms) : undefined, findTipLine(conversation)];
  const draft = isCurrent ? undefined : getDraft(conversation.id).trim().slice(0, 100);
  const [hasWarning, preview] = [needsAttention(conversation), describePreview(conversation, draft)];
  const createMark = (/** @type {string} */ className, /** @type {string} */ label, /** @type {Child} */ content) =>
    createElement("span", { class: className, role: "img", "aria-label": label, title: label }, content);
  return createItem(`conversation:${name}`, [conversation, isCurrent, time, tipLine, preview, hasWarning], () => {
    const row = createRow({
      conversation,
      route: { kind: "conversation", name },
      isCurrent,
      time,
      marks: [tipLine && createMark("row-mark", translate("tipLines.via", { name: tipLine }), createIcon("inbox"))],
      preview: [preview],
      badges: [
        hasWarning && createMark("row-mark warning", translate("sidebar.warning"), createIcon("alert")),
        count > 0
          ? createMark("badge", translate("sidebar.unread", { count }), formatNumber(count))
          : message && !draft && createStateIcon(message),
      ],
    });
    row.classList.toggle("is-unread", count > 0);
    return row;
  });
}

/**
 * @param {Conversation} conversation
 * @param {string | undefined} draft
 */
function describePreview({ name, is_blocked, last_message }, draft) {
  if (is_blocked) return translate("contact.blocked");
  if (draft) return translate("sidebar.draft", { text: draft });
  if (listIncomingFiles(name).length && !last_message) return translate("file.arriving");
  if (!last_message) return translate("sidebar.noMessages");
  const [{ group, from, notice }, text] = [last_message, describeContent(last_message)];
  return group && from && !notice ? translate("message.spoken", { name: getDisplayName(from), text }) : text;
}

/**
 * @param {Message} message
 * @param {string} searchText
 */
function createResultItem(message, searchText) {
  const name = getConversationName(message);
  const conversation = findConversation(name);
  const isCurrent = store.route.kind === "conversation" && store.route.messageId === message.id;
  return createItem(
    `message:${message.id}:${message.status}`,
    [name, searchText, isCurrent, !conversation],
    () =>
      conversation &&
      createRow({
        conversation,
        route: { kind: "conversation", name, messageId: message.id },
        isCurrent,
        time: formatRecentTime(message.timestamp_ms),
        preview: createSnippet(describeContent(message), searchText),
      }),
  );
}
