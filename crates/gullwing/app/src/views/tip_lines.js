// Tip lines, which are published mailboxes.

import { createButton } from "../controls/buttons.js";
import { createEmptyState } from "../controls/feedback.js";
import { createTextField } from "../controls/forms.js";
import { createLinkCard } from "../controls/identity.js";
import { createPage, createSectionItem } from "../controls/pages.js";
import { openDialog, openFormDialog } from "../controls/surfaces.js";
import { createElement } from "../dom.js";
import { explainErrors } from "../errors.js";
import { translate } from "../i18n.js";
import { callMethod, ErrorCode } from "../rpc.js";
import { applyChange, notifyChange, store } from "../store.js";
import { createVoucherField } from "./secrets.js";

/** @import {Notice} from "../controls/feedback.js" */
/** @import {Row} from "../controls/pages.js" */
/** @import {Mailbox} from "../types.js" */

/** Each check waits between one and three times this. Simultaneous checks would link two tip lines at their issuer. */
const MIN_CHECK_INTERVAL_MS = 300_000;
const CHECK_RETRY_DELAY_MS = 30_000;

function listOpenTipLines() {
  return store.mailboxes.filter((mailbox) => mailbox.is_published && !mailbox.is_retired).map(({ name }) => name);
}

/**
 * Checks the voucher of one random tip line at a time, until `shell` leaves the document.
 * @param {HTMLElement} shell
 */
export async function followTipLineVouchers(shell) {
  while (shell.isConnected) {
    const names = listOpenTipLines();
    const name = names[Math.floor(Math.random() * names.length)];
    let delayMs = MIN_CHECK_INTERVAL_MS;
    try {
      if (name) setExhausted(name, (await callMethod("tip_line.check", { name })).can_pay === false);
    } catch {
      // Other notices report an outage.
      delayMs = CHECK_RETRY_DELAY_MS;
    }
    await new Promise((resolve) => setTimeout(resolve, delayMs * (1 + 2 * Math.random())));
  }
}

/**
 * @param {string} name
 * @param {boolean} isExhausted
 */
function setExhausted(name, isExhausted) {
  store.exhaustedTipLines[isExhausted ? "add" : "delete"](name);
  notifyChange();
}

/** @returns {Notice[]} */
export function listTipLineNotices() {
  return listOpenTipLines()
    .filter((name) => store.exhaustedTipLines.has(name))
    .map((name) => ({
      level: "warning",
      icon: "ticket",
      title: translate("tipLines.exhaustedTitle", { name }),
      text: translate("tipLines.exhausted"),
      actions: [{ label: translate("tipLines.replaceVoucher"), run: () => openVoucherDialog(name) }],
    }));
}

/** @param {HTMLElement} backButton */
export function createTipLinesView(backButton) {
  const createOpenButton = () =>
    createButton({ label: translate("tipLines.create"), icon: "add", style: "primary", run: openCreationDialog });
  return createPage(translate("tipLines.title"), backButton, () => {
    const tipLines = store.mailboxes.filter((mailbox) => mailbox.is_published);
    const buildEmptyState = () =>
      createEmptyState("inbox", translate("tipLines.emptyTitle"), translate("tipLines.text"), createOpenButton());
    if (tipLines.length === 0) return [{ key: "empty", state: null, build: buildEmptyState }];
    return [
      { key: "text", state: null, build: () => createElement("p", { class: "lead" }, translate("tipLines.text")) },
      createSectionItem(translate("tipLines.own"), tipLines.map(describeTipLine)),
      { key: "create", state: null, build: () => createElement("div", { class: "button-row" }, createOpenButton()) },
    ];
  });
}

/**
 * @param {Mailbox} mailbox
 * @returns {Row}
 */
function describeTipLine({ name, is_retired }) {
  const count = store.conversations.filter((conversation) => conversation.mailbox === name).length;
  const state = store.exhaustedTipLines.has(name) ? "tipLines.exhausted" : "tipLines.sources";
  return {
    icon: "inbox",
    title: name,
    text: translate(is_retired ? "tipLines.retired" : state, { count }),
    actions: [
      !is_retired && { label: translate("link.show"), run: () => openLinkDialog(name) },
      !is_retired && { label: translate("tipLines.replaceVoucher"), run: () => openVoucherDialog(name) },
      !is_retired && { label: translate("tipLines.retire"), run: () => openRetirementDialog(name) },
    ],
  };
}

/** @param {string} name */
async function openLinkDialog(name) {
  const { link } = await callMethod("invite", { mailbox: name });
  const content = [await createLinkCard(link)];
  openDialog().showStep({ title: name, text: translate("tipLines.linkText"), content });
}

function openCreationDialog() {
  const name = createTextField(translate("tipLines.name"), { hint: translate("contact.nameHint") });
  const voucher = createVoucherField({ isOptional: true, hint: translate("tipLines.voucherHint") });
  const explainName = explainErrors(name.input, {
    [ErrorCode.ALREADY_EXISTS]: "tipLines.duplicate",
    [ErrorCode.INVALID_VALUE]: "contact.invalidName",
  });
  const dialog = openFormDialog({
    title: translate("tipLines.create"),
    content: [name.element, voucher.element],
    submitLabel: translate("tipLines.submit"),
    submit: async (showProgress, runCancellable) => {
      showProgress(translate("tipLines.progress"));
      const parameters = { name: name.input.value, voucher: await runCancellable(voucher.checkValue(true)) };
      await applyChange("tip_line.create", parameters).catch(explainName).catch(voucher.explainRefusal);
      dialog.close();
      await openLinkDialog(parameters.name);
    },
  });
}

/** @param {string} name */
function openVoucherDialog(name) {
  const voucher = createVoucherField({ hint: translate("tipLines.voucherHint") });
  const dialog = openFormDialog({
    title: translate("tipLines.replaceVoucher"),
    text: translate("tipLines.replaceVoucherText"),
    content: [voucher.element],
    submitLabel: translate("common.save"),
    submit: async (showProgress, runCancellable) => {
      showProgress(translate("tipLines.progress"));
      const code = await runCancellable(voucher.checkValue(true));
      await applyChange("mailbox.publish", { name, voucher: code }).catch(voucher.explainRefusal);
      setExhausted(name, false);
      dialog.close();
      await openLinkDialog(name);
    },
  });
}

/** @param {string} name */
function openRetirementDialog(name) {
  openFormDialog({
    title: translate("tipLines.retireTitle", { name }),
    text: translate("tipLines.retireText"),
    submitLabel: translate("tipLines.retire"),
    isDangerous: true,
    submit: () => applyChange("mailbox.retire", { name }),
  });
}
