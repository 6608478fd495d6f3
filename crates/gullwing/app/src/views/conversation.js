// One conversation: its header, messages, warnings and composer.

import { createIconButton, createMenuButton } from "../controls/buttons.js";
import { convertNotices } from "../controls/feedback.js";
import { createAvatar } from "../controls/identity.js";
import { createElement, createIcon, renderList } from "../dom.js";
import { formatDuration, translate } from "../i18n.js";
import {
  applyChange,
  findConversation,
  findConversationById,
  findTipLine,
  getDisplayName,
  listIncomingFiles,
} from "../store.js";
import { createComposer, isWritable } from "./composer.js";
import {
  openBlockDialog,
  openClearDialog,
  openNameDialog,
  openRemoveDialog,
  openReplaceLinkDialog,
  openVerificationDialog,
} from "./contacts.js";
import { openConfirmationsDialog, openTimerDialog } from "./conversation_settings.js";
import { describeGroup, listGroupActions, openMembersDialog } from "./groups.js";
import { createTimeline } from "./timeline.js";
import { listBlockingNotices, listConversationNotices } from "./warnings.js";

/** @import {Action} from "../controls/buttons.js" */
/** @import {Conversation, IncomingFile, View} from "../types.js" */

/** A sender can leave any number of files incomplete. */
const MAX_INCOMING_FILE_COUNT = 2;

/**
 * @param {Conversation} initialConversation
 * @param {string | undefined} messageId The message to show first.
 * @param {HTMLElement} backButton
 * @returns {View}
 */
export function createConversationView(initialConversation, messageId, backButton) {
  let { name } = initialConversation;
  let timeline = createTimeline(name, messageId);
  const composer = createComposer(initialConversation, () => timeline.showNewest());
  const title = createElement("div", { class: "conversation-title", tabindex: -1 });
  const notices = createElement("div", { class: "conversation-notices", "aria-live": "polite" });
  const incomingFiles = createElement("div", { class: "conversation-notices" });
  // Only a phone shows these here, because it has no sidebar.
  const identityNotices = createElement("div", { class: "conversation-notices narrow-only" });
  const verifyButton = createIconButton("shield", translate("verification.open"), () => openVerificationDialog(name));
  const membersButton = createIconButton("group", translate("group.members"), () => openMembersDialog(name));
  const menuButton = createMenuButton("more", translate("conversation.menu"), () =>
    listActions(findConversation(name)),
  );
  const element = createElement(
    "div",
    {
      class: "conversation",
      ondrop: (event) => composer.sendFiles(event.dataTransfer.files),
    },
    createElement("div", { class: "bar" }, backButton, title, verifyButton, membersButton, menuButton),
    identityNotices,
    timeline.element,
    incomingFiles,
    notices,
    composer.element,
  );
  const update = () => {
    const conversation = findConversationById(initialConversation.id);
    if (!conversation) return;
    const hadFocus = element.contains(document.activeElement);
    if (conversation.name !== name) {
      name = conversation.name;
      const previousElement = timeline.element;
      timeline = createTimeline(name, undefined);
      previousElement.replaceWith(timeline.element);
    }
    const { is_verified, is_blocked, revoked_contact, group } = conversation;
    const state = [
      name,
      is_verified,
      is_blocked,
      revoked_contact,
      group,
      conversation.timer_seconds,
      findTipLine(conversation),
    ];
    renderList(title, [{ key: "title", state, build: () => createTitle(conversation) }]);
    renderList(notices, convertNotices(listConversationNotices(conversation)));
    renderList(incomingFiles, listIncomingFiles(name).slice(-MAX_INCOMING_FILE_COUNT).map(createIncomingItem));
    renderList(identityNotices, convertNotices(listBlockingNotices()));
    composer.update();
    verifyButton.hidden = !!revoked_contact || !!group;
    membersButton.hidden = group?.state !== "member";
    timeline.update();
    if (hadFocus && !(element.contains(document.activeElement) && document.activeElement?.checkVisibility())) focus();
  };
  // On a touch screen, the keyboard would cover the messages.
  const focus = () => (composer.element.hidden || matchMedia("(pointer: coarse)").matches ? title : composer).focus();
  return { element, update, focus };
}

/**
 * @param {IncomingFile} file
 * @param {number} index
 */
function createIncomingItem(file, index) {
  const label = translate("file.arrivingFrom", { name: getDisplayName(file.from) });
  const progress = { value: file.received_length, max: file.total_length };
  const build = () =>
    createElement(
      "label",
      { class: "incoming-file" },
      createElement("span", {}, label),
      createElement("progress", progress),
    );
  return { key: String(index), state: file, build };
}

/** @param {Conversation} conversation */
function createTitle(conversation) {
  const tipLine = findTipLine(conversation);
  const duration = conversation.timer_seconds ? formatDuration(conversation.timer_seconds) : undefined;
  const timer =
    duration &&
    createElement(
      "span",
      { role: "img", "aria-label": translate("timer.active", { duration }) },
      createIcon("timer"),
      duration,
    );
  const verification = conversation.is_verified
    ? createElement("span", { class: "verified" }, createIcon("shieldCheck"), translate("verification.verified"))
    : createElement(
        "span",
        {},
        conversation.group ? describeGroup(conversation.group) : translate("verification.unverified"),
      );
  return createElement(
    "div",
    {},
    createAvatar(conversation),
    createElement(
      "div",
      {},
      createElement("h2", {}, createElement("bdi", {}, getDisplayName(conversation.name))),
      createElement(
        "p",
        {},
        verification,
        timer,
        tipLine &&
          createElement(
            "span",
            { class: "tip-line" },
            createIcon("inbox"),
            createElement("bdi", {}, translate("tipLines.via", { name: tipLine })),
          ),
      ),
    ),
  );
}

/**
 * @param {Conversation | undefined} conversation
 * @returns {(Action | false)[]}
 */
function listActions(conversation) {
  if (!conversation) return [];
  const { name, is_stranger, is_blocked, group } = conversation;
  const canWrite = isWritable(conversation);
  /** @type {(Action | false)[]} */
  const commonActions = [
    canWrite &&
      !group?.administrator && {
        label: translate("timer.title"),
        icon: "timer",
        run: () => openTimerDialog(conversation),
      },
    canWrite &&
      !is_stranger && {
        label: translate("confirmations.title"),
        icon: "checkDouble",
        run: () => openConfirmationsDialog(conversation),
      },
    { label: translate("contact.clear"), icon: "trash", style: "danger", run: () => openClearDialog(conversation) },
  ];
  if (group) return listGroupActions(conversation, group, commonActions);
  return [
    canWrite && {
      label: translate(is_stranger ? "contact.addStranger" : "contact.rename"),
      icon: "rename",
      run: () => openNameDialog(conversation),
    },
    canWrite &&
      !is_stranger && { label: translate("contact.replaceLink"), icon: "link", run: () => openReplaceLinkDialog(name) },
    ...commonActions,
    is_blocked
      ? { label: translate("contact.unblock"), icon: "block", run: () => applyChange("contact.unblock", { name }) }
      : { label: translate("contact.block"), icon: "block", style: "danger", run: () => openBlockDialog(name) },
    { label: translate("contact.remove"), icon: "close", style: "danger", run: () => openRemoveDialog(conversation) },
  ];
}
