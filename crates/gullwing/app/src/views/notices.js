// What the user or a contact's device has done, as a line among the messages.

import { createElement, createIcon } from "../dom.js";
import { formatDuration, formatList, translate } from "../i18n.js";
import { getDisplayName } from "../store.js";

/** @import {HistoryNotice, Message} from "../types.js" */

/**
 * @param {Message} message
 * @param {HistoryNotice} notice
 */
export function describeNotice(message, notice) {
  if (message.to) return describeOwnNotice(getDisplayName(message.to), notice);
  const name = getDisplayName(message.from ?? "");
  switch (notice.type) {
    case "group_invitation":
      return translate("notice.groupInvitation", { name });
    case "removed_from_group":
      return translate("notice.removedFromGroup", { name });
    case "members_changed": {
      const describeChange = (/** @type {"added" | "removed"} */ change) =>
        notice[change]?.length
          ? [translate(`notice.${change}`, { names: formatList(notice[change].map(describeMemberName)) })]
          : [];
      return [...describeChange("added"), ...describeChange("removed")].join(" ");
    }

    case "file_refused":
      return translate("notice.fileRefused");
    case "timer_changed":
      return notice.seconds
        ? translate("notice.timerSet", { name, duration: formatDuration(notice.seconds) })
        : translate("notice.timerCleared", { name });
    case "joined":
      return translate("notice.joined");
    case "invitation_refused":
      return translate("notice.invitationRefused");
    default:
      return translate("message.unsupported");
  }
}

/**
 * @param {Message} message
 * @param {HistoryNotice} notice
 */
export function createNoticeLine(message, notice) {
  const isWarning = notice.type.endsWith("_refused") || (notice.type === "joined" && !!message.to);
  const icon = isWarning ? "alert" : notice.type === "timer_changed" ? "timer" : "info";
  const attributes = { class: isWarning ? "notice-line warning" : "notice-line", "data-id": message.id };
  return createElement("li", attributes, createIcon(icon), describeNotice(message, notice));
}

/**
 * @param {string} name
 * @param {HistoryNotice} notice
 */
function describeOwnNotice(name, notice) {
  if (notice.type === "joined") return translate("notice.ownJoin", { name });
  if (notice.type === "members_changed")
    return translate("notice.ownRemoval", { names: formatList((notice.removed ?? []).map(describeMemberName)) });
  return notice.seconds
    ? translate("notice.ownTimerSet", { duration: formatDuration(notice.seconds) })
    : translate("notice.ownTimerCleared");
}

/** @param {string} name A stranger's name can be followed by its suggested one, in parentheses. */
function describeMemberName(name) {
  const suggestedName = /^stranger-[0-9a-f]{8} \((.*)\)$/s.exec(name)?.[1];
  return suggestedName ? translate("invitation.pending", { name: suggestedName }) : getDisplayName(name);
}
