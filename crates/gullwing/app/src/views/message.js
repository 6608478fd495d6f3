// One message: its bubble, its state and its actions.

import { createButton, createMenuButton } from "../controls/buttons.js";
import { copyText, createNotice } from "../controls/feedback.js";
import { selectColor } from "../controls/identity.js";
import { openDialog, openFormDialog } from "../controls/surfaces.js";
import { createElement, createIcon, generateId, setChildren } from "../dom.js";
import { formatDateTime, formatTime, translate } from "../i18n.js";
import { waitForRelease } from "../input.js";
import { callMethod, ErrorCode, hasErrorCode } from "../rpc.js";
import {
  applyChange,
  applyDeletion,
  coalesceCalls,
  followStore,
  getConversationName,
  getDisplayName,
  refreshStore,
  store,
} from "../store.js";
import { describeFile, getAttachment, saveAttachment } from "./attachment.js";
import { formatNames } from "./groups.js";
import { createNoticeLine, describeNotice } from "./notices.js";

/** @import {Action} from "../controls/buttons.js" */
/** @import {IconName, ListItem} from "../dom.js" */
/** @import {Message} from "../types.js" */

/** @typedef {"pending" | "failed" | NonNullable<Message["delivery"]>} SendState */

/**
 * The states, from the worst.
 * @type {Record<SendState, {icon: IconName, needsAction?: boolean}>}
 */
const SEND_STATES = {
  failed: { icon: "error", needsAction: true },
  missing: { icon: "error", needsAction: true },
  former_mailbox: { icon: "error", needsAction: true },
  expired: { icon: "error", needsAction: true },
  pending: { icon: "clock" },
  unconfirmed: { icon: "check" },
  confirmed: { icon: "checkDouble" },
};

/** A longer text is folded. */
const MAX_SHOWN_LENGTH = 1500;
const MAX_SHOWN_LINE_COUNT = 30;
/** Covers the messages that arrive between two calls. */
const RELOAD_LENGTH = 50;
const LONG_WORD_PART = /(\S{200})/u;
/** @type {Set<string>} */
const expandedIds = new Set();
const FEW_EMOJI = /^(?:\p{RGI_Emoji}\s?){1,3}$/v;

/**
 * @param {Pick<Message, "status" | "delivery" | "recipients">} message
 * @returns {SendState | undefined} For a group that of the copy which has fared worst. Undefined for a received message.
 */
function getSendState({ status, delivery, recipients }) {
  if (recipients?.length) {
    // The message itself is pending or has failed while members may lack a copy.
    const states = [status, ...recipients.map(getSendState)];
    return /** @type {SendState[]} */ (Object.keys(SEND_STATES)).find((state) => states.includes(state));
  }
  if (status === "delivered" || status === "notice") return undefined;
  return status === "saved" ? (delivery ?? "unconfirmed") : status;
}

/** @param {Parameters<typeof getSendState>[0]} message */
export function createStateIcon(message) {
  const state = getSendState(message);
  if (!state) return undefined;
  const [{ icon, needsAction }, label] = [SEND_STATES[state], translate(`state.${state}`)];
  const attributes = {
    class: needsAction ? "state-icon danger" : "state-icon",
    role: "img",
    "aria-label": label,
    title: label,
  };
  return createElement("span", attributes, createIcon(icon));
}

/** @param {Message} message */
export function describeContent(message) {
  if (message.notice) return describeNotice(message, message.notice);
  if (message.file) return describeFile(message.file);
  return message.text ?? translate("message.unsupported");
}

/**
 * @param {Message} message
 * @param {{hasPrevious: boolean, hasNext: boolean, isLast: boolean, isHighlighted: boolean}} position
 * @returns {ListItem}
 */
export function createMessageItem(message, position) {
  return {
    key: `${message.from ? "received" : "sent"}:${message.id}`,
    state: [message, position, getDisplayName(message.from ?? "")],
    build: () => createMessage(message, position),
  };
}

/**
 * @param {Message} message
 * @param {Parameters<typeof createMessageItem>[1]} position
 */
function createMessage(message, { hasPrevious, hasNext, isLast, isHighlighted }) {
  if (message.notice) return createNoticeLine(message, message.notice);
  const state = getSendState(message);
  const isUnverified = message.may_be_forged || message.revoked_contact;
  const bubble = createElement(
    "div",
    { class: "bubble", id: generateId() },
    createSender(message, hasPrevious),
    isUnverified &&
      createElement("p", { class: "bubble-warning" }, createIcon("alert"), translate("message.unverified")),
    createElement(
      "div",
      { class: "bubble-content" },
      message.file ? getAttachment(message, message.file) : createText(message),
      message.progress &&
        createElement("progress", {
          value: message.progress.saved_length,
          max: message.progress.total_length,
          "aria-label": translate("file.progress"),
        }),
      createElement(
        "span",
        { class: "bubble-meta" },
        createElement("time", {}, formatTime(message.timestamp_ms)),
        !!message.expires_at_ms &&
          createElement(
            "span",
            { class: "state-icon", role: "img", "aria-label": translate("timer.expiry") },
            createIcon("timer"),
          ),
        createStateIcon(message),
      ),
    ),
  );
  const menuButton = createMenuButton("more", translate("message.menu"), () => listActions(message));
  menuButton.classList.add("message-menu");
  menuButton.tabIndex = -1;
  menuButton.setAttribute("aria-describedby", bubble.id);
  const classes = {
    [state ? "sent" : "received"]: true,
    "has-previous": hasPrevious,
    "has-next": hasNext,
    "is-highlighted": isHighlighted,
    "is-unsent": state === "failed",
  };
  const className = ["message", ...Object.keys(classes).filter((name) => classes[name])].join(" ");
  const footer = state && createStateFooter(message, state, { isLast, hasNext });
  return createElement(
    "li",
    { class: className, "data-id": message.id },
    createElement("div", { class: "message-row" }, bubble, menuButton),
    footer,
  );
}

/**
 * A screen reader names every sender. The page shows the name where a run in a group starts.
 * @param {Message} message
 * @param {boolean} hasPrevious
 */
function createSender({ from, group }, hasPrevious) {
  const name = createElement("bdi", {}, from ? getDisplayName(from) : translate("message.you"));
  return createElement(
    "p",
    { class: from && group && !hasPrevious ? `bubble-sender ${selectColor(from)}` : "visually-hidden" },
    name,
  );
}

/**
 * Returns `text` with a break opportunity in each very long word. The layout of a cursive one takes quadratic time.
 * @param {string} text
 */
function splitLongWords(text) {
  return text.split(LONG_WORD_PART).flatMap((part, index) => (index % 2 ? [part, createElement("wbr")] : [part]));
}

/** @param {Message} message */
function createText({ id, text }) {
  if (!text)
    return createElement(
      "p",
      { class: "bubble-text placeholder" },
      translate(text === "" ? "message.empty" : "message.unsupported"),
    );
  const start = expandedIds.has(id)
    ? text
    : text.slice(0, MAX_SHOWN_LENGTH).split("\n", MAX_SHOWN_LINE_COUNT).join("\n");
  const element = createElement(
    "p",
    { class: FEW_EMOJI.test(text) ? "bubble-text emoji" : "bubble-text", dir: "auto" },
    splitLongWords(start),
  );
  if (start !== text) {
    const onclick = () => {
      expandedIds.add(id);
      setChildren(element, splitLongWords(text));
    };
    element.append("… ", createElement("button", { class: "text-button", onclick }, translate("message.readMore")));
  }
  return element;
}

/**
 * Spells out a state that needs the user, and that of the newest message.
 * @param {Message} message
 * @param {SendState} state
 * @param {{isLast: boolean, hasNext: boolean}} position
 */
function createStateFooter(message, state, { isLast, hasNext }) {
  const label = translate(`state.${state}`);
  if (message.recipients?.length && state !== "failed") {
    const names = message.recipients
      .filter((copy) => copy.delivery !== "confirmed")
      .map((copy) => getDisplayName(copy.to ?? ""));
    const counts = { count: message.recipients.length - names.length, total: message.recipients.length };
    const hasNames = names.length > 0 && counts.count > 0;
    const waitingNames = message.recipients
      .filter((copy) => copy.status === "pending")
      .map((copy) => getDisplayName(copy.to ?? ""));
    const lacksMemberList = message.status === "pending" && !waitingNames.length;
    const text = lacksMemberList
      ? translate("group.waitingForMembers")
      : waitingNames.length && !counts.count
        ? translate("group.waiting", { names: formatNames(waitingNames) })
        : translate(hasNames ? "group.confirmedExcept" : "group.confirmed", { ...counts, names: formatNames(names) });
    const button = createElement("button", { onclick: () => openDetailsDialog(message) }, text);
    const { needsAction } = SEND_STATES[state];
    return (
      (isLast || needsAction || lacksMemberList || (names.length > 0 && !hasNext)) &&
      createElement("p", { class: needsAction ? "message-footer danger" : "message-footer" }, button)
    );
  }
  if (!SEND_STATES[state].needsAction)
    return isLast && createElement("p", { class: "message-footer", "aria-hidden": "true" }, label);
  // Any other state can mean that a thief has the contact's device, which the details explain.
  const [actionLabel, onclick] =
    state === "failed"
      ? [translate("common.retry"), () => resendMessage(message)]
      : [translate("message.details"), () => openDetailsDialog(message)];
  return createElement(
    "p",
    { class: "message-footer danger" },
    label,
    createElement("button", { class: "text-button", onclick }, actionLabel),
  );
}

/** @param {Message} message */
function resendMessage({ id }) {
  const result = applyChange("resend", { id });
  void refreshStore();
  return result;
}

/**
 * @param {Message} message
 * @returns {(Action | false)[]}
 */
function listActions(message) {
  const { id, text, file } = message;
  return [
    !!file && { label: translate("file.save"), icon: "download", run: () => saveAttachment(id, file) },
    !!text && { label: translate("message.copy"), icon: "copy", run: () => copyText(text) },
    { label: translate("message.details"), icon: "info", run: () => openDetailsDialog(message) },
    { label: translate("common.delete"), icon: "trash", style: "danger", run: () => openDeleteDialog(message) },
  ];
}

/** @param {string} id */
function findPendingReason(id) {
  return store.status?.outbox.find((entry) => entry.id === id)?.reason ?? undefined;
}

/**
 * Returns the current state of `message`, unless it has been erased.
 * @param {Message} message
 * @returns {Promise<Message | undefined>}
 */
async function reloadMessage(message) {
  const contact = getConversationName(message);
  try {
    const [next] = await callMethod("history", { contact, after: message.id, limit: 1 });
    /** @type {Message[]} */
    const messages = await callMethod("history", { contact, before: next?.id, limit: RELOAD_LENGTH });
    return messages.find(({ id }) => id === message.id);
  } catch (error) {
    if (!hasErrorCode(error, ErrorCode.NOT_FOUND)) throw error;
    return undefined;
  }
}

/**
 * The dialog follows the message, and closes when that is erased.
 * @param {Message} message
 */
function openDetailsDialog(message) {
  const dialog = openDialog();
  let shownState = "";
  const showMessage = (/** @type {Message} */ current) => {
    const state = JSON.stringify([current, store.status?.outbox.map(({ reason }) => reason)]);
    if (state !== shownState) showDetails(dialog, current);
    shownState = state;
  };
  const refreshMessage = async () => {
    const current = await reloadMessage(message);
    await waitForRelease();
    if (current) showMessage(current);
    else dialog.close();
  };
  followStore(dialog, coalesceCalls(refreshMessage));
  showMessage(message);
}

/**
 * @param {ReturnType<typeof openDialog>} dialog
 * @param {Message} message
 */
function showDetails(dialog, message) {
  const state = getSendState(message);
  const parameters = { name: getDisplayName(message.from ?? message.to ?? "") };
  const createRecipient = (/** @type {NonNullable<Message["recipients"]>[0]} */ copy) => {
    const reason = findPendingReason(copy.id);
    const label = createElement(
      "p",
      { class: "hint", "aria-hidden": "true" },
      translate(`state.${getSendState(copy) ?? "pending"}`),
    );
    return createElement(
      "li",
      {},
      createElement(
        "div",
        {},
        createElement("bdi", {}, getDisplayName(copy.to ?? "")),
        label,
        reason && createElement("p", { class: "hint", lang: "en", dir: "ltr" }, reason),
      ),
      createStateIcon(copy),
    );
  };
  const recipients = message.recipients?.toSorted(
    (a, b) => Number(a.delivery === "confirmed") - Number(b.delivery === "confirmed"),
  );
  const needsVerification = recipients?.some(({ delivery }) => delivery === "missing" || delivery === "former_mailbox");
  const stateNotice = recipients
    ? createElement("ul", { class: "member-list" }, recipients.map(createRecipient))
    : state &&
      createNotice({
        level: SEND_STATES[state].needsAction ? "warning" : "info",
        icon: SEND_STATES[state].icon,
        title: translate(`state.${state}`),
        text: translate(`state.${state}Text`, parameters),
        detail: findPendingReason(message.id),
      });
  const createFact = (/** @type {string} */ term, /** @type {string} */ value) => [
    createElement("dt", {}, term),
    createElement("dd", {}, createElement("bdi", {}, value)),
  ];
  const resend = () => {
    dialog.close();
    return resendMessage(message);
  };
  const content = [
    stateNotice,
    needsVerification && createNotice({ level: "warning", text: translate("group.resendWarning") }),
    (message.may_be_forged || !!message.revoked_contact) &&
      createNotice({ level: "danger", text: translate("message.unverifiedText") }),
    createElement(
      "dl",
      { class: "facts" },
      createFact(translate(state ? "message.to" : "message.from"), parameters.name),
      createFact(translate("message.written"), formatDateTime(message.timestamp_ms)),
      message.expires_at_ms ? createFact(translate("timer.expiry"), formatDateTime(message.expires_at_ms)) : [],
      createFact(translate("message.mailbox"), message.mailbox),
    ),
    state &&
      state !== "confirmed" &&
      createElement(
        "div",
        { class: "form-buttons" },
        createButton({
          label: translate(recipients ? "group.resend" : "message.resend"),
          icon: "refresh",
          run: resend,
        }),
      ),
  ];
  dialog.showStep({ title: translate("message.detailsTitle"), content });
}

/** @param {Message} message */
function openDeleteDialog({ id }) {
  openFormDialog({
    title: translate("message.deleteTitle"),
    text: translate("message.deleteText"),
    submitLabel: translate("common.delete"),
    isDangerous: true,
    submit: () => applyDeletion("history.delete", { id }),
  });
}
