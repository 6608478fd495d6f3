// What follows a restore, and the lockout of a lost device.

import { createButton, createChoice } from "../controls/buttons.js";
import { createErrorNotice, createNotice, createProgress } from "../controls/feedback.js";
import { createFieldset, createForm, createOption, createTextField } from "../controls/forms.js";
import { createLinkCard } from "../controls/identity.js";
import { openDialog, showScreen } from "../controls/surfaces.js";
import { createElement } from "../dom.js";
import { explainInvalidValue } from "../errors.js";
import { translate } from "../i18n.js";
import { callMethod, ErrorCode, hasErrorCode } from "../rpc.js";
import { applyChange, getDisplayName, getSelector, refreshStore, store } from "../store.js";
import { createRecoveryCodeField, showRecoveryCodeSteps } from "./secrets.js";
import { openProxyDialog } from "./settings.js";
import { openVoucherDialog } from "./tokens.js";
import { openWipeDialog } from "./wipe.js";

/** @import {ShowStep} from "../controls/surfaces.js" */

/**
 * Returns a checkbox per contact. A backup lacks later blocks, so `blockUnchecked` blocks those that the user clears.
 * @param {string} legend
 * @param {string[]} names
 */
function createContactChecklist(legend, names) {
  const options = names.map((name) => createOption(getDisplayName(name), { isChecked: true }));
  const list = createElement(
    "div",
    { class: "checklist" },
    options.map((option) => option.element),
  );
  const hint = createElement("p", { class: "hint" }, translate("restored.checklistHint"));
  const selectors = names.map(getSelector);
  const blockUnchecked = async () => {
    for (const selector of selectors.filter((_, index) => !options[index].input.checked)) {
      await callMethod("contact.block", selector);
    }
  };
  return { element: names.length > 0 && createFieldset(legend, list, hint), blockUnchecked };
}

/**
 * Asks what became of the device from which the backup is.
 * @param {() => unknown} finish
 */
export function showRestored(finish) {
  const goBack = () => showRestored(finish);
  const showContactCheck = () => {
    const names = store.conversations
      .filter((contact) => !contact.is_blocked && !contact.group)
      .map((contact) => contact.name);
    const checklist = createContactChecklist(translate("restored.contacts"), names);
    const submit = async () => {
      await checklist.blockUnchecked();
      await callMethod("contact.list");
      await finish();
    };
    const form = createForm({ content: [checklist.element], submitLabel: translate("common.continue"), submit });
    showScreen({
      title: translate("restored.checkTitle"),
      text: translate("restored.checkText"),
      content: [form],
      goBack,
    });
  };
  const choices = [
    createChoice("recover", translate("restored.lost"), translate("restored.lostHint"), () =>
      showRecovery(showScreen, finish, goBack),
    ),
    createChoice("check", translate("restored.safe"), translate("restored.safeHint"), showContactCheck),
  ];
  showScreen({
    title: translate("restored.title"),
    text: translate("restored.text"),
    content: [createElement("div", { class: "choices" }, choices)],
  });
}

export function openRecoveryDialog() {
  const dialog = openDialog();
  return showRecovery(dialog.showStep, dialog.close);
}

/**
 * Shows who gets the new link, and asks for the recovery code.
 * @param {ShowStep} showStep
 * @param {() => unknown} finish
 * @param {() => void} [goBack]
 */
async function showRecovery(showStep, finish, goBack) {
  /** @type {{recipients: string[], is_resumed: boolean}} */
  const plan = await callMethod("recover", { dry_run: true });
  if (plan.is_resumed) return runRecovery({ showStep, finish }, {});
  const checklist = createContactChecklist(translate("recovery.recipients"), plan.recipients);
  const code = createRecoveryCodeField();
  const links = createTextField(translate("recovery.links"), {
    isCode: true,
    isOptional: true,
    rowCount: 2,
    hint: translate("recovery.linksHint"),
  });
  const recover = async (/** @type {string} */ recoveryCode, /** @type {boolean} */ isCodeNew) => {
    const parameters = { recovery_code: recoveryCode, links: links.input.value.split(/\s+/).filter(Boolean) };
    await callMethod("recover", { dry_run: true, links: parameters.links }).catch(
      explainInvalidValue(links.input, "link.invalid"),
    );
    await callMethod("recovery.check", parameters).catch(explainInvalidValue(code.input, "recovery.refused"));
    await checklist.blockUnchecked();
    await runRecovery({ showStep, finish, goBack: showForm, isCodeNew }, parameters);
  };
  const createCode = {
    label: translate("recovery.noCode"),
    run: () => showRecoveryCodeSteps(showStep, (newCode) => recover(newCode, true), { goBack: showForm }),
  };
  const form = createForm({
    content: [
      code.element,
      checklist.element,
      createElement("details", {}, createElement("summary", {}, translate("recovery.moreLinks")), links.element),
    ],
    submitLabel: translate("recovery.submit"),
    secondaryAction: store.status?.has_recovery_code ? undefined : createCode,
    submit: async () => recover(await code.readValue(), false),
  });
  const showForm = () =>
    showStep({ title: translate("recovery.title"), text: translate("recovery.text"), content: [form], goBack });
  showForm();
}

/**
 * Continues the recovery of an identity that was created for it. The code is not stored, so it may be needed again.
 * @param {() => unknown} finish
 * @returns {Promise<void>}
 */
export async function resumeRecoveryWithoutBackup(finish) {
  if ((await callMethod("recover", { dry_run: true })).is_resumed) return runRecoveryWithoutBackup({}, finish);
  const code = createRecoveryCodeField();
  const form = createForm({
    content: [code.element],
    submitLabel: translate("recovery.submit"),
    submit: async () => runRecoveryWithoutBackup({ recovery_code: await code.readValue() }, finish),
  });
  const content = [
    form,
    createButton({ label: translate("wipe.open"), icon: "trash", style: "quiet", run: openWipeDialog }),
  ];
  showScreen({ title: translate("recovery.pendingTitle"), text: translate("recovery.resumeText"), content });
}

/**
 * @param {object} parameters Those of `recover`.
 * @param {() => unknown} finish
 */
export function runRecoveryWithoutBackup(parameters, finish) {
  return runRecovery({ showStep: showScreen, finish, lacksBackup: true }, parameters);
}

/**
 * @typedef {object} Procedure
 * @property {ShowStep} showStep
 * @property {() => unknown} finish
 * @property {() => void} [goBack] Returns to the input after a failure.
 * @property {boolean} [isCodeNew] Whether the user has said that the lost device has no code.
 * @property {boolean} [lacksBackup] Whether the identity is of no use until the recovery has ended.
 */

/**
 * Runs a recovery and shows its progress and result.
 * @param {Procedure} procedure
 * @param {object} parameters Those of `recover`.
 * @returns {Promise<void>}
 */
async function runRecovery(procedure, parameters) {
  const { showStep, finish, goBack, isCodeNew, lacksBackup } = procedure;
  showStep({
    title: translate("recovery.title"),
    text: translate("recovery.runningText"),
    content: [createProgress(translate("recovery.progress"))],
  });
  const result = await applyChange("recover", parameters).catch((error) => ({ error }));
  if (["recovered", "unconfirmed"].includes(result.status)) {
    const isCodeUnconfirmed = result.is_code_unconfirmed && !isCodeNew;
    const content = [
      isCodeUnconfirmed && createNotice({ level: "warning", text: translate("recovery.unconfirmed") }),
      result.link && (await createLinkCard(result.link)),
      createNotice({ level: "info", text: translate("recovery.nextSteps") }),
      createButton({ label: translate("common.done"), run: finish }),
    ];
    return showStep({
      title: translate(isCodeUnconfirmed ? "recovery.unconfirmedTitle" : "recovery.doneTitle"),
      text: translate(lacksBackup ? "recovery.doneWithoutBackupText" : "recovery.doneText"),
      content,
    });
  }
  const notice = hasErrorCode(result.error, ErrorCode.INVALID_VALUE)
    ? createNotice({ level: "danger", text: translate("recovery.refused"), detail: result.error.message })
    : result.error
      ? createErrorNotice(result.error)
      : createNotice({ level: "warning", text: translate("recovery.pending"), detail: result.reason });
  const buttons = [
    lacksBackup
      ? createButton({ label: translate("wipe.open"), run: openWipeDialog })
      : createButton({ label: translate("common.later"), run: () => refreshStore().then(finish) }),
    !store.app.fixed_proxy && createButton({ label: translate("proxy.change"), run: openProxyDialog }),
    createButton({ label: translate("voucher.add"), run: openVoucherDialog }),
    createButton({
      label: translate("common.retry"),
      style: "primary",
      run: () => runRecovery(procedure, parameters),
    }),
  ];
  showStep({
    title: translate("recovery.pendingTitle"),
    content: [notice, createElement("div", { class: "form-buttons" }, buttons)],
    goBack,
  });
}

export function openRecoveryCodeDialog() {
  const dialog = openDialog();
  return showRecoveryCodeSteps(dialog.showStep, async (code) => {
    await applyChange("recovery.create", { recovery_code: code });
    const content = [createButton({ label: translate("common.done"), style: "primary", run: dialog.close })];
    dialog.showStep({
      title: translate("recoveryCode.createdTitle"),
      text: translate("recoveryCode.createdText"),
      content,
    });
  });
}
