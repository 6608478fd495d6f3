// What the page knows of the unlocked identity. It is only in memory, and the program is asked again after each change.

import { translate, removeDirectionControls } from "./i18n.js";
import { isControlPressed, waitForRelease } from "./input.js";
import { callMethod } from "./rpc.js";

/** @import {AppState, Conversation, IncomingFile, Mailbox, Message, Setup, Status, Warning} from "./types.js" */

/**
 * `isRemoval` says that the open conversation has ceased to exist.
 * @typedef {{kind: "none", isRemoval?: boolean} | {kind: "settings" | "tip-lines"} | {kind: "conversation", name: string, messageId?: string}} Route
 */

const MAX_CLOCK_ERROR_MS = 3_600_000;

export const store = {
  /** @type {AppState} */
  app: { state: "locked", error: null, version: "", fixed_proxy: null },
  /** @type {Status | undefined} */
  status: undefined,
  /** @type {Setup | null} */
  setup: null,
  /** When the last completed refresh started. */
  refreshedAtMs: 0,
  /** When the conversations were first shown. */
  loadedAtMs: 0,
  /** @type {Conversation[]} */
  conversations: [],
  /** @type {Map<string, Conversation>} */
  conversationsByName: new Map(),
  /** @type {Map<string, Conversation>} */
  conversationsById: new Map(),
  /** @type {IncomingFile[]} */
  incomingFiles: [],
  /** @type {Warning[]} */
  warnings: [],
  /** @type {Mailbox[]} */
  mailboxes: [],
  /** The tip lines whose voucher could not pay at its last check. @type {Set<string>} */
  exhaustedTipLines: new Set(),
  /** @type {string | null} */
  proxy: null,
  route: /** @type {Route} */ ({ kind: "none" }),
};

/** `change` follows each change of `store`. `stale` says that the history may have changed, and `deletion` that it has shrunk. */
export const storeEvents = new EventTarget();

/**
 * Returns a function that runs `operation`, with at most one run at a time. Its promise resolves after a run that
 * started after the call.
 * @param {() => Promise<void>} operation
 */
export function coalesceCalls(operation) {
  let running = Promise.resolve();
  /** @type {Promise<void> | undefined} */
  let queued;
  const start = () => {
    queued = undefined;
    return operation();
  };
  return () => (queued ??= running = running.then(start, start));
}

const notifyAfterRelease = coalesceCalls(async () => {
  await waitForRelease();
  notifyChange();
});

export function notifyChange() {
  if (isControlPressed()) void notifyAfterRelease();
  else storeEvents.dispatchEvent(new Event("change"));
}

/**
 * Calls `update` after each change of the store, until `dialog` closes.
 * @param {{element: HTMLElement}} dialog
 * @param {() => unknown} update
 */
export function followStore(dialog, update) {
  storeEvents.addEventListener("change", update);
  dialog.element.addEventListener("close", () => storeEvents.removeEventListener("change", update));
}

/**
 * A sender chooses the timestamp, and one in the future must not keep its conversation at the top.
 * @param {Conversation} conversation
 */
function getSortTime({ last_message, unread_count }) {
  const timeMs = last_message?.timestamp_ms ?? 0;
  return timeMs < Date.now() + MAX_CLOCK_ERROR_MS || unread_count > 0 ? timeMs : 0;
}

/**
 * @param {Conversation} first
 * @param {Conversation} second
 */
function compareConversations(first, second) {
  return getSortTime(second) - getSortTime(first);
}

/** Keeps the route on its conversation, while `conversationsById` is new and `conversationsByName` is not yet. */
function updateRoute() {
  const { route } = store;
  if (route.kind !== "conversation") return;
  const previous = findConversation(route.name);
  if (!previous) return;
  const current = findConversationById(previous.id);
  // The same route object keeps the view, with its focus and its field.
  if (current) route.name = current.name;
  else store.route = { kind: "none", isRemoval: true };
}

const loadStore = coalesceCalls(async () => {
  const methods = ["status", "conversation.list", "warning.list", "mailbox.list", "proxy.show", "setup.show"];
  const refreshedAtMs = performance.now();
  const [status, conversations, warnings, mailboxes, proxy, setup] = await Promise.all([
    ...methods.map((method) => callMethod(method)),
    refreshIncomingFiles(),
  ]);
  conversations.reverse().sort(compareConversations);
  store.conversationsById = new Map(conversations.map((/** @type {Conversation} */ row) => [row.id, row]));
  updateRoute();
  store.conversationsByName = new Map(conversations.map((/** @type {Conversation} */ row) => [row.name, row]));
  Object.assign(store, { status, conversations, warnings, mailboxes, proxy: proxy.address, setup, refreshedAtMs });
  scheduleExpiry(store.conversations.flatMap(({ last_message }) => last_message ?? []));
  notifyChange();
});

/** A chunk has no notification. */
export const refreshIncomingFiles = coalesceCalls(async () => {
  const files = await callMethod("conversation.incoming_files");
  if (JSON.stringify(files) === JSON.stringify(store.incomingFiles)) return;
  store.incomingFiles = files;
  notifyChange();
});

/** @param {string} name The contact or group. */
export function listIncomingFiles(name) {
  return store.incomingFiles.filter((file) => (file.group ?? file.from) === name);
}

export function refreshStore() {
  storeEvents.dispatchEvent(new Event("stale"));
  return loadStore();
}

/**
 * Calls a method that changes the identity, and resolves when the page shows the change.
 * @param {string} method
 * @param {object} [parameters]
 */
export async function applyChange(method, parameters) {
  try {
    return await callMethod(method, parameters);
  } finally {
    await refreshStore();
  }
}

/** @param {Route} route */
export function navigate(route) {
  store.route = route;
  notifyChange();
}

/** @param {string} name */
export function findConversation(name) {
  return store.conversationsByName.get(name);
}

/** @param {string} id */
export function findConversationById(id) {
  return store.conversationsById.get(id);
}

/**
 * Returns the parameter with which a later call selects the contact that now has `name`. An unlisted one has no id.
 * @param {string} name
 */
export function getSelector(name) {
  const conversation = findConversation(name);
  return conversation ? { conversation_id: conversation.id } : { name };
}

/** @param {Message} message */
export function getConversationName(message) {
  return message.group ?? message.from ?? message.to ?? "";
}

/** @param {string} name */
export function getDisplayName(name) {
  const strangerId = /^stranger-([0-9a-f]{8})$/.exec(name)?.[1];
  const { revoked_contact: owner, suggested_name } = (strangerId && findConversation(name)) || {};
  if (owner) return translate("contact.revokedDevice", { name: owner });
  if (suggested_name) return translate("invitation.pending", { name: suggested_name });
  return strangerId ? translate("contact.stranger", { id: strangerId }) : removeDirectionControls(name);
}

/**
 * Returns the name of the tip line on which `conversation` takes place, if it does.
 * @param {Conversation} conversation
 */
export function findTipLine(conversation) {
  return store.mailboxes.find((mailbox) => mailbox.is_published && mailbox.name === conversation.mailbox)?.name;
}

/** @param {string | undefined} name The contact, or undefined for the warnings that concern none. */
export function listWarnings(name) {
  return store.warnings.filter((warning) => (warning.name ?? warning.from) === name);
}

/**
 * Like `applyChange`, for a method that deletes messages.
 * @param {string} method
 * @param {object} parameters
 */
export async function applyDeletion(method, parameters) {
  await applyChange(method, parameters);
  storeEvents.dispatchEvent(new Event("deletion"));
}

/** @param {Conversation | undefined} conversation */
export function needsAttention(conversation) {
  if (!conversation || conversation.is_blocked) return false;
  const { name, is_revoked, has_conflict, group } = conversation;
  return (
    is_revoked ||
    has_conflict ||
    (group?.state === "member" && group.is_administrator_revoked) ||
    listWarnings(name).length > 0
  );
}

/** Returns the conversations, except those with members of a group that are no contacts and have not written. */
export function listShownConversations() {
  const { route } = store;
  const isOpen = (/** @type {Conversation} */ { name }) => route.kind === "conversation" && route.name === name;
  return store.conversations.filter(
    (row) =>
      !row.is_stranger ||
      row.last_message ||
      row.draft ||
      listIncomingFiles(row.name).length ||
      row.is_blocked ||
      isOpen(row) ||
      needsAttention(row),
  );
}

/** A timer of the browser is limited to 24 days, and the periodic refresh schedules a later expiry in time. */
const MAX_EXPIRY_DELAY_MS = 3_600_000;
/** The device's clock can be ahead of the network's, by which the program erases. */
const MIN_EXPIRY_DELAY_MS = 500;
let nextExpiry = { timeMs: Infinity, timer: 0 };

/**
 * Refreshes the page when the first of the shown `messages` disappears. That has no notification.
 * @param {Message[]} messages
 */
export function scheduleExpiry(messages) {
  const timeMs = Math.min(...messages.map((message) => message.expires_at_ms ?? Infinity));
  if (timeMs >= Math.min(nextExpiry.timeMs, Date.now() + MAX_EXPIRY_DELAY_MS)) return;
  const expire = () => {
    nextExpiry.timeMs = Infinity;
    storeEvents.dispatchEvent(new Event("deletion"));
    return refreshStore();
  };
  clearTimeout(nextExpiry.timer);
  nextExpiry = { timeMs, timer: setTimeout(expire, Math.max(MIN_EXPIRY_DELAY_MS, timeMs - Date.now())) };
}
