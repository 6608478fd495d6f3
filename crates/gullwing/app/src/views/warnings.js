// The warnings about the identity and about a conversation, each with what the user can do.

import { translate } from "../i18n.js";
import { callMethod } from "../rpc.js";
import { applyChange, getDisplayName, listWarnings, refreshStore, store } from "../store.js";
import {
  acceptContact,
  openBlockDialog,
  openNameDialog,
  openReplaceLinkDialog,
  openVerificationDialog,
} from "./contacts.js";
import { listGroupNotices } from "./groups.js";
import { openRecoveryCodeDialog, openRecoveryDialog } from "./recovery.js";
import { listTipLineNotices } from "./tip_lines.js";
import { openVoucherDialog } from "./tokens.js";

/** @import {Action} from "../controls/buttons.js" */
/** @import {Notice} from "../controls/feedback.js" */
/** @import {Conversation, Warning} from "../types.js" */

/** An ordinary start connects sooner. */
const CONNECTING_NOTICE_DELAY_MS = 4000;

/**
 * @param {string | undefined} name
 * @param {Warning["status"]} status
 */
export async function dismissWarnings(name, status) {
  const warnings = listWarnings(name).filter((warning) => warning.status === status);
  await Promise.all(warnings.map(({ key }) => callMethod("warning.dismiss", { key })));
  await refreshStore();
}

/**
 * @param {string | undefined} name
 * @param {Warning["status"]} status
 * @returns {Action}
 */
function createDismissAction(name, status) {
  return { label: translate("common.dismiss"), style: "quiet", run: () => dismissWarnings(name, status) };
}

/**
 * @param {string | undefined} name
 * @returns {Notice[]}
 */
function listMissingNotices(name) {
  const count = listWarnings(name).filter((warning) => warning.status === "missing").length;
  const text = name
    ? translate("warning.missingText", { name: getDisplayName(name) })
    : translate("warning.missingUnknownText");
  const title = translate("warning.missing", { count });
  return count ? [{ level: "warning", title, text, actions: [createDismissAction(name, "missing")] }] : [];
}

/** Returns the notices that say that no message gets through. */
export function listBlockingNotices() {
  const { status } = store;
  if (!status) return [];
  /** @type {Notice[]} */
  const notices = [];
  if (status.is_revoked) {
    const actions = [{ label: translate("warning.ownRevokedAction"), run: openRecoveryDialog }];
    notices.push({
      level: "danger",
      title: translate("warning.ownRevoked"),
      text: translate("warning.ownRevokedText"),
      actions,
    });
  } else if (status.has_pending_revocations || store.setup?.type === "lockout") {
    /** @type {Action[]} */
    const actions = [{ label: translate("common.continue"), run: openRecoveryDialog }];
    if (!status.has_pending_revocations)
      actions.push({ label: translate("common.dismiss"), style: "quiet", run: () => applyChange("setup.finish") });
    notices.push({
      level: "danger",
      title: translate("recovery.pendingTitle"),
      text: translate("warning.pendingRevocationText"),
      actions,
    });
  }
  const text = translate(store.proxy || store.app.fixed_proxy ? "warning.proxyText" : "warning.connectionText");
  if (status.is_connected === false) {
    notices.push({ level: "warning", icon: "offline", title: translate("warning.offline"), text });
  } else if (status.is_connected === null && performance.now() - store.loadedAtMs > CONNECTING_NOTICE_DELAY_MS) {
    notices.push({ level: "info", icon: "globe", title: translate("warning.connecting"), text });
  }
  return notices;
}

export function listIdentityNotices() {
  const { status } = store;
  if (!status) return [];
  const notices = listBlockingNotices();
  if (status.is_low_on_tokens || status.vouchers.length === 0) {
    const count = status.available_count;
    const title = count ? translate("warning.fewTokens", { count }) : translate("warning.noTokens");
    const actions = [{ label: translate("voucher.add"), run: openVoucherDialog }];
    const hasVoucher = status.vouchers.length > 0;
    const text = translate(hasVoucher ? "warning.fewTokensText" : "warning.noVoucherText");
    notices.push({ level: hasVoucher ? "warning" : "info", icon: "ticket", title, text, actions });
  }
  if (status.is_connected && status.outbox.some(({ reason }) => reason?.includes("issuer provides no tokens"))) {
    const actions = [{ label: translate("voucher.add"), run: openVoucherDialog }];
    const [title, text] = [translate("warning.issuerDown"), translate("warning.issuerDownText")];
    notices.push({ level: "warning", icon: "ticket", title, text, actions });
  }
  if (!status.has_recovery_code) {
    const actions = [{ label: translate("recoveryCode.create"), run: openRecoveryCodeDialog }];
    notices.push({
      level: "warning",
      icon: "key",
      title: translate("warning.noCode"),
      text: translate("warning.noCodeText"),
      actions,
    });
  }
  return [...notices, ...listTipLineNotices(), ...listMissingNotices(undefined)];
}

/** @param {Conversation} conversation */
export function listConversationNotices(conversation) {
  if (conversation.group) return listGroupNotices(conversation.group);
  const { name, revoked_contact } = conversation;
  const parameters = { name: getDisplayName(name) };
  const changes = listWarnings(name).filter((warning) => warning.status === "contact_changed");
  const enterLink = { label: translate("contact.replaceLink"), run: () => openReplaceLinkDialog(name) };
  /** @type {Notice[]} */
  const notices = [];
  if (conversation.is_blocked) {
    const actions = [{ label: translate("contact.unblock"), run: () => applyChange("contact.unblock", { name }) }];
    return [
      /** @type {Notice} */ ({ level: "info", icon: "block", text: translate("warning.blocked", parameters), actions }),
    ];
  }
  if (revoked_contact) {
    notices.push({
      level: "danger",
      title: translate("warning.revokedSender"),
      text: translate("warning.revokedSenderText", { name: revoked_contact }),
    });
  } else if (conversation.has_conflict) {
    notices.push({
      level: "danger",
      title: translate("warning.conflict", parameters),
      text: translate("warning.conflictText", parameters),
      actions: [enterLink],
    });
  } else if (conversation.is_revoked) {
    notices.push({
      level: "danger",
      title: translate("warning.revoked", parameters),
      text: translate("warning.revokedText", parameters),
      actions: [enterLink],
    });
  } else if (changes.length > 0) {
    const kind = changes.every((change) => change.is_recovery) ? "recovered" : "changed";
    const actions = [
      { label: translate("verification.open"), run: () => openVerificationDialog(name) },
      createDismissAction(name, "contact_changed"),
    ];
    notices.push({
      level: "warning",
      title: translate(`warning.${kind}`, parameters),
      text: translate(`warning.${kind}Text`, parameters),
      actions,
    });
  }
  if (conversation.suggested_name && !revoked_contact) {
    /** @type {Action[]} */
    const actions = [
      { label: translate("invitation.accept"), style: "primary", run: () => acceptContact(name) },
      { label: translate("verification.open"), run: () => openVerificationDialog(name) },
      { label: translate("contact.block"), run: () => openBlockDialog(name) },
    ];
    const title = translate("invitation.used", { name: conversation.suggested_name });
    notices.push({ level: "info", icon: "user", title, text: translate("invitation.usedText"), actions });
  } else if (conversation.is_stranger && !revoked_contact) {
    const actions = [
      { label: translate("contact.addStranger"), run: () => openNameDialog(conversation) },
      { label: translate("contact.block"), run: () => openBlockDialog(name) },
    ];
    notices.push({ level: "info", icon: "user", text: translate("warning.stranger"), actions });
  }
  return [...notices, ...listMissingNotices(name)];
}
