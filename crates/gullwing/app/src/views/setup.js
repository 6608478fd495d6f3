// The first start: creating, restoring or recovering an identity.

import { createButton, createChoice } from "../controls/buttons.js";
import { createErrorNotice } from "../controls/feedback.js";
import { createFileField, createForm, createPassphraseField } from "../controls/forms.js";
import { createScannableField } from "../controls/scanner.js";
import { showScreen } from "../controls/surfaces.js";
import { createElement } from "../dom.js";
import { explainErrors, explainIncorrectPassphrase, explainInvalidValue, InputError } from "../errors.js";
import { encodeBase64 } from "../files.js";
import { translate } from "../i18n.js";
import { callMethod, ErrorCode } from "../rpc.js";
import { createNameField } from "./contacts.js";
import { runRecoveryWithoutBackup } from "./recovery.js";
import {
  createConnectionFields,
  createNewPassphraseFields,
  createRecoveryCodeField,
  createVoucherField,
  discardUnusedSecrets,
  showRecoveryCodeSteps,
} from "./secrets.js";
import { startSession } from "./shell.js";

/** @import {Step} from "../controls/surfaces.js" */
/** @typedef {(label: string) => void} ShowProgress */

const MAX_NETWORK_FILE_LENGTH = 64 << 20;
/** Its Base64 form must fit one request. */
const MAX_BACKUP_LENGTH = 380 << 20;

let isRunning = false;

/** Returns whether this page has steps left after the identity that it has created is unlocked. */
export function isSetupRunning() {
  return isRunning;
}

export function showWelcome() {
  isRunning = false;
  const choices = [
    createChoice("mail", translate("welcome.join"), translate("welcome.joinHint"), showJoin),
    createChoice("userAdd", translate("welcome.create"), translate("welcome.createHint"), showCreation),
    createChoice("backup", translate("welcome.restore"), translate("welcome.restoreHint"), showRestore),
    createChoice("recover", translate("welcome.recover"), translate("welcome.recoverHint"), showRecoveryWithoutBackup),
  ];
  const content = [
    createElement("div", { class: "choices" }, choices),
    createElement("p", { class: "hint" }, translate("app.unaudited")),
  ];
  showScreen({ title: translate("welcome.title"), text: translate("welcome.text"), hasLogo: true, content });
}

/** @param {{isOptional?: boolean}} [options] */
function createNetworkField({ isOptional } = {}) {
  const { element, input } = createFileField(translate(isOptional ? "recovery.networkLabel" : "network.label"), {
    isOptional,
    hint: translate("network.hint"),
    isMultiple: true,
  });
  const readValue = async () => {
    const files = [...(input.files ?? [])];
    const directoryFile = files.find((file) => file.name.endsWith(".directory"));
    const genesisFile = files.find((file) => file !== directoryFile);
    if (!genesisFile || files.some((file) => file.size > MAX_NETWORK_FILE_LENGTH)) {
      throw new InputError(translate("network.invalid"), input);
    }
    const network = {
      genesis: await genesisFile.text(),
      directory: directoryFile && (await encodeBase64(directoryFile)),
    };
    await callMethod("app.check", { network }).catch(explainInvalidValue(input, "network.invalid"));
    return network;
  };
  return { element, input, readValue };
}

/**
 * @param {string} hint
 * @param {{isOptional?: boolean}} [options]
 */
function createInvitationField(hint, options) {
  const { element, input } = createScannableField(translate("join.link"), hint, options);
  const readValue = async () => {
    const network = { invitation: input.value };
    /** @type {{has_voucher: boolean}} */
    const { has_voucher } = await callMethod("app.check", { network }).catch(
      explainInvalidValue(input, /gwlink/i.test(input.value) ? "join.contactLink" : "join.invalid"),
    );
    return { network, hasVoucher: has_voucher };
  };
  return { element, input, readValue };
}

/**
 * @param {Pick<Step, "goBack" | "position">} navigation
 * @param {(passphrase: string, showProgress: ShowProgress) => Promise<unknown>} usePassphrase
 */
async function showPassphraseStep(navigation, usePassphrase) {
  const fields = await createNewPassphraseFields();
  const form = createForm({
    content: fields.elements,
    submitLabel: translate("common.continue"),
    submit: async (showProgress) => usePassphrase(await fields.readValue(), showProgress),
  });
  showScreen({
    ...navigation,
    title: translate("passphrase.title"),
    text: translate("passphrase.text"),
    content: [form],
  });
}

/**
 * Creates the identity, and then redeems `voucher`.
 * @param {object} parameters Those of `app.create`.
 * @param {string | null} voucher
 * @param {ShowProgress} showProgress
 * @returns {Promise<unknown>} The error of the voucher, if it has failed.
 */
async function createIdentity(parameters, voucher, showProgress) {
  isRunning = true;
  showProgress(translate("setup.creating"));
  await callMethod("app.create", parameters);
  discardUnusedSecrets();
  showProgress(translate("voucher.progress"));
  const explainRefusal = explainErrors(undefined, { [ErrorCode.VOUCHER_REQUIRED]: "voucher.refused" });
  const redemption = voucher && callMethod("voucher.add", { code: voucher }).catch(explainRefusal);
  return Promise.resolve(redemption).then(
    () => undefined,
    (error) => error,
  );
}

/**
 * Shows the last two of the three steps to a new identity.
 * @param {() => void} goBack
 * @param {(secrets: object, showProgress: ShowProgress) => Promise<unknown>} useSecrets
 * @returns {Promise<void>}
 */
function showSecretSteps(goBack, useSecrets) {
  return showPassphraseStep({ goBack, position: [2, 3] }, (passphrase) =>
    showRecoveryCodeSteps(
      showScreen,
      (code, showProgress) => useSecrets({ passphrase, recovery_code: code }, showProgress),
      {
        goBack: () => showSecretSteps(goBack, useSecrets),
        position: [3, 3],
      },
    ),
  );
}

function showJoin() {
  const invitation = createInvitationField(translate("join.linkHint"));
  const [inviter, connection] = [createNameField("", translate("join.name")), createConnectionFields()];
  const submit = async () => {
    const [{ network }, name] = [await invitation.readValue(), inviter.input.value];
    await callMethod("app.check", { name }).catch(inviter.explainError);
    const proxy = await connection.readValue();
    await showSecretSteps(showForm, async (secrets, showProgress) => {
      await createIdentity({ network, proxy, inviter_name: name, ...secrets }, null, showProgress);
      await startSession();
    });
  };
  const form = createForm({
    content: [invitation.element, inviter.element, connection.element],
    submitLabel: translate("common.continue"),
    submit,
  });
  const showForm = () =>
    showScreen({ title: translate("welcome.join"), content: [form], goBack: showWelcome, position: [1, 3] });
  showForm();
}

function showCreation() {
  const [network, voucher, connection] = [
    createNetworkField(),
    createVoucherField({ isOptional: true }),
    createConnectionFields(),
  ];
  const submit = async () => {
    const parameters = { network: await network.readValue(), proxy: await connection.readValue() };
    const voucherCode = await voucher.readValue();
    const finish = async (/** @type {object} */ secrets, /** @type {ShowProgress} */ showProgress) => {
      const error = await createIdentity({ ...parameters, ...secrets }, voucherCode, showProgress);
      if (!error) return startSession();
      const content = [
        createErrorNotice(error),
        createButton({ label: translate("common.continue"), style: "primary", run: startSession }),
      ];
      showScreen({ title: translate("setup.noTokensTitle"), text: translate("setup.noTokensText"), content });
    };
    await showSecretSteps(showForm, finish);
  };
  const form = createForm({
    content: [network.element, voucher.element, connection.element],
    submitLabel: translate("common.continue"),
    submit,
  });
  const showForm = () =>
    showScreen({
      title: translate("network.title"),
      text: translate("network.text"),
      content: [form],
      goBack: showWelcome,
      position: [1, 3],
    });
  showForm();
}

function showRestore() {
  const backup = createFileField(translate("restore.file"));
  const passphrase = createPassphraseField(translate("restore.passphrase"), translate("restore.passphraseHint"));
  const connection = createConnectionFields();
  const submit = async (/** @type {ShowProgress} */ showProgress) => {
    const [file] = backup.input.files ?? [];
    if (file.size > MAX_BACKUP_LENGTH) throw new InputError(translate("restore.tooLarge"), backup.input);
    const proxy = await connection.readValue();
    showProgress(translate("restore.progress"));
    isRunning = true;
    await callMethod("app.restore", { base64: await encodeBase64(file), passphrase: passphrase.input.value, proxy })
      .catch(explainIncorrectPassphrase(passphrase.input))
      .catch(explainErrors(backup.input, { [ErrorCode.STORAGE]: "restore.failed" }));
    await startSession();
  };
  const form = createForm({
    content: [backup.element, passphrase.element, connection.element],
    submitLabel: translate("restore.submit"),
    submit,
  });
  showScreen({
    title: translate("welcome.restore"),
    text: translate("restore.text"),
    content: [form],
    goBack: showWelcome,
  });
}

function showRecoveryWithoutBackup() {
  const [code, connection] = [createRecoveryCodeField(), createConnectionFields()];
  const invitation = createInvitationField(translate("recovery.invitationHint"), { isOptional: true });
  const file = createNetworkField({ isOptional: true });
  const voucher = createVoucherField({ isOptional: true, hint: translate("recovery.voucherHint") });
  const submit = async () => {
    const recoveryCode = await code.readValue();
    const hasInvitation = !!invitation.input.value.trim();
    if (!hasInvitation && !file.input.files?.length)
      throw new InputError(translate("recovery.noNetwork"), invitation.input);
    const { network, hasVoucher } = hasInvitation
      ? await invitation.readValue()
      : { network: await file.readValue(), hasVoucher: false };
    const voucherCode = await voucher.readValue();
    if (!voucherCode && !hasVoucher) throw new InputError(translate("error.required"), voucher.input);
    const parameters = { network, proxy: await connection.readValue(), voucher: voucherCode, is_recovery: true };
    await showPassphraseStep({ goBack: showForm, position: [2, 2] }, async (passphrase, showProgress) => {
      // The recovery redeems the voucher. Without tokens it stays pending, and its screen says why.
      await createIdentity({ ...parameters, passphrase }, null, showProgress);
      await runRecoveryWithoutBackup({ recovery_code: recoveryCode }, startSession);
    });
  };
  const form = createForm({
    content: [code.element, invitation.element, file.element, voucher.element, connection.element],
    submitLabel: translate("common.continue"),
    submit,
  });
  const showForm = () =>
    showScreen({
      title: translate("welcome.recover"),
      text: translate("recovery.withoutBackup"),
      content: [form],
      goBack: showWelcome,
      position: [1, 2],
    });
  showForm();
}
