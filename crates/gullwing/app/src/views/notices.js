// What a contact's device has done, as a line among the messages.

import { createElement, createIcon } from "../dom.js";
import { translate } from "../i18n.js";

/** @import {HistoryNotice, Message} from "../types.js" */

/** @param {HistoryNotice} notice */
export function describeNotice(notice) {
  switch (notice.type) {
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
  const isWarning = notice.type === "invitation_refused";
  const attributes = { class: isWarning ? "notice-line warning" : "notice-line", "data-id": message.id };
  return createElement("li", attributes, createIcon(isWarning ? "alert" : "info"), describeNotice(notice));
}
