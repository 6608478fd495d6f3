// The window of an unlocked identity: the sidebar, and beside it the view of the route.

import { createButton, createIconButton } from "../controls/buttons.js";
import { announce, createErrorNotice, createProgress } from "../controls/feedback.js";
import { replaceDocument, showScreen } from "../controls/surfaces.js";
import { createElement, setChildren } from "../dom.js";
import { hasUnstoredText } from "../drafts.js";
import { translate } from "../i18n.js";
import { addNotificationListener } from "../rpc.js";
import {
  coalesceCalls,
  findConversation,
  getConversationName,
  getDisplayName,
  navigate,
  refreshIncomingFiles,
  refreshStore,
  store,
  storeEvents,
} from "../store.js";
import { openAddContactDialog } from "./contacts.js";
import { createConversationView } from "./conversation.js";
import { openInvitationDialog, runJoin } from "./invitations.js";
import { endSession } from "./lock.js";
import { describeContent } from "./message.js";
import { resumeRecoveryWithoutBackup, showRestored } from "./recovery.js";
import { createSettingsView } from "./settings.js";
import { createSidebar } from "./sidebar.js";
import { createTipLinesView, followTipLineVouchers } from "./tip_lines.js";

/** @import {Route} from "../store.js" */
/** @import {Message, View} from "../types.js" */

/** A revocation, an expiry, a new day and the changes of other programs have no notification. */
const REFRESH_INTERVAL_MS = 5000;
const PROGRESS_INTERVAL_MS = 500;
/** Of a backlog, a screen reader reads only the first message. */
const MIN_ANNOUNCEMENT_INTERVAL_MS = 1000;

/** @returns {Promise<void>} */
export async function startSession() {
  replaceDocument(createElement("main", { class: "screen" }, createProgress(translate("common.loading"))));
  try {
    await refreshStore();
  } catch (error) {
    const content = [createErrorNotice(error), createButton({ label: translate("common.retry"), run: startSession })];
    return showScreen({ title: translate("app.name"), hasLogo: true, content });
  }
  const { setup, status } = store;
  if (setup?.type === "join") await runJoin({ link: setup.link, name: setup.name }, startSession);
  else if (setup?.type === "recovery_without_backup") await resumeRecoveryWithoutBackup(startSession);
  else if (setup?.type === "restore" || status?.has_unchecked_contacts) showRestored(startSession);
  else showShell();
}

function showShell() {
  const [sidebar, pane] = [createSidebar(), createElement("main", { class: "pane" })];
  const shell = createElement("div", { class: "shell" }, sidebar.element, pane);
  /** @type {{route: Route, view: View} | undefined} */
  let shown;
  const update = () => {
    if (!shell.isConnected) return;
    if (store.route.kind === "conversation" && !findConversation(store.route.name))
      store.route = { kind: "none", isRemoval: true };
    const { route } = store;
    const unreadCount = store.conversations.reduce((sum, conversation) => sum + conversation.unread_count, 0);
    document.title = unreadCount ? translate("app.unreadTitle", { count: unreadCount }) : translate("app.name");
    shell.classList.toggle("has-view", route.kind !== "none");
    sidebar.update();
    if (shown?.route === route) return shown.view.update();
    // The browser's Back then closes the view instead of leaving the app. The entry has no name.
    if (route.kind !== "none" && !history.state) history.pushState(true, "");
    const isFirstView = !shown;
    shown = { route, view: createView(route) };
    setChildren(pane, shown.view.element);
    shown.view.update();
    // The user may be typing, and a space would open the focused row.
    if (!isFirstView && !(route.kind === "none" && route.isRemoval))
      (route.kind === "none" ? sidebar : shown.view).focus();
  };
  store.loadedAtMs = performance.now();
  replaceDocument(shell);
  update();
  storeEvents.addEventListener("change", update);
  // The button that opened a dialog may be gone when that closes.
  const keepFocus = () =>
    document.activeElement === document.body && (shown?.route.kind === "none" ? sidebar : shown?.view)?.focus();
  addEventListener("dialogclose", keepFocus);
  addEventListener("popstate", () => navigate({ kind: "none" }));
  followIdentity(shell);
  void followTipLineVouchers(shell);
  // Closing the window stops the program, and with it a message that has not left yet.
  addEventListener("beforeunload", (event) => {
    const isSending = store.conversations.some(({ last_message }) => last_message?.status === "pending");
    if ((isSending || hasUnstoredText()) && shell.isConnected && store.app.state === "unlocked") event.preventDefault();
  });
  addEventListener("keydown", (event) => handleShortcut(event, sidebar));
}

/** @param {HTMLElement} shell The updates end when it leaves the document. */
function followIdentity(shell) {
  let lastAnnouncementMs = 0;
  // During a backlog or a transfer, the page takes at most a third of the store's time.
  const refreshWithPause = coalesceCalls(async () => {
    const startMs = performance.now();
    await refreshStore();
    await new Promise((resolve) => setTimeout(resolve, 2 * (performance.now() - startMs)));
  });
  addNotificationListener((method, parameters) => {
    if (method === "state") return;
    void refreshWithPause();
    if (method !== "saved") storeEvents.dispatchEvent(new Event("stale"));
    if (method !== "receive" || !["delivered", "notice"].includes(parameters.status)) return;
    if (Date.now() - lastAnnouncementMs > MIN_ANNOUNCEMENT_INTERVAL_MS) announceMessage(parameters);
    lastAnnouncementMs = Date.now();
  });
  setInterval(() => shell.isConnected && !document.hidden && refreshStore(), REFRESH_INTERVAL_MS);
  // The slower refresh reports a failure.
  setInterval(
    () => shell.isConnected && !document.hidden && refreshIncomingFiles().catch(() => {}),
    PROGRESS_INTERVAL_MS,
  );
  addEventListener("focus", refreshStore);
  document.addEventListener("visibilitychange", refreshStore);
}

/**
 * A message of another conversation than the open one is not read aloud.
 * @param {Message} message
 */
function announceMessage(message) {
  const isOpen = store.route.kind === "conversation" && store.route.name === getConversationName(message);
  const name = getDisplayName(message.from ?? "");
  announce(translate(isOpen ? "message.spoken" : "message.arrived", { name, text: describeContent(message) }));
}

/**
 * @param {KeyboardEvent} event
 * @param {ReturnType<typeof createSidebar>} sidebar
 */
function handleShortcut(event, sidebar) {
  const hasModifier = event.ctrlKey || event.metaKey;
  if (hasModifier && event.shiftKey && event.code === "KeyL") void endSession("app.lock");
  else if (document.querySelector("dialog[open], .menu:popover-open") || event.defaultPrevented || event.isComposing)
    return;
  else if (hasModifier && event.code === "KeyK") sidebar.focusSearch();
  else if (event.altKey && event.key === "ArrowDown") sidebar.openAdjacent(1);
  else if (event.altKey && event.key === "ArrowUp") sidebar.openAdjacent(-1);
  else if (event.key === "Escape") navigate({ kind: "none" });
  else return;
  event.preventDefault();
}

/**
 * @param {Route} route
 * @returns {View}
 */
function createView(route) {
  const backButton = createIconButton("back", translate("common.back"), () => navigate({ kind: "none" }));
  backButton.classList.add("back-button");
  if (route.kind === "conversation") {
    const conversation = findConversation(route.name);
    if (conversation) return createConversationView(conversation, route.messageId, backButton);
  }
  if (route.kind === "settings") return createSettingsView(backButton);
  if (route.kind === "tip-lines") return createTipLinesView(backButton);
  const element = createElement(
    "div",
    { class: "empty-state" },
    createElement("img", { class: "logo", src: "/logo.svg", alt: "" }),
    createElement("h2", {}, translate("home.title")),
    createElement("p", {}, translate("home.text")),
    createElement(
      "div",
      { class: "button-row" },
      createButton({ label: translate("contact.add"), icon: "userAdd", run: openAddContactDialog }),
      createButton({ label: translate("invitation.open"), icon: "mail", run: openInvitationDialog }),
    ),
  );
  return { element, update() {}, focus() {} };
}
