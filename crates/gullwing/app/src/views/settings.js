// The settings page and its dialogs.

import { showToast } from "../controls/feedback.js";
import { createPassphraseField } from "../controls/forms.js";
import { createPage, createSectionItem } from "../controls/pages.js";
import { openDialog, openFormDialog } from "../controls/surfaces.js";
import { createElement } from "../dom.js";
import { explainIncorrectPassphrase } from "../errors.js";
import { decodeBase64, saveFile } from "../files.js";
import { translate } from "../i18n.js";
import { callMethod } from "../rpc.js";
import { applyChange, store } from "../store.js";
import { openOwnLinkDialog } from "./contacts.js";
import { endSession } from "./lock.js";
import { openRecoveryCodeDialog, openRecoveryDialog } from "./recovery.js";
import { createConnectionFields, createNewPassphraseFields, discardUnusedSecrets } from "./secrets.js";
import { openVoucherDialog } from "./tokens.js";
import { openWipeDialog } from "./wipe.js";

/** @import {StringKey} from "../i18n.js" */

/** @type {[StringKey, string][]} */
const SHORTCUTS = [
  ["sidebar.lock", "Ctrl Shift L"],
  ["search.label", "Ctrl K"],
  ["shortcuts.next", "Alt ↓"],
  ["shortcuts.previous", "Alt ↑"],
  ["shortcuts.close", "Esc"],
  ["shortcuts.newLine", "Shift Enter"],
];

/** @param {HTMLElement} backButton */
export function createSettingsView(backButton) {
  return createPage(translate("settings.title"), backButton, () => {
    const { status, app } = store;
    const proxy = app.fixed_proxy ?? store.proxy;
    return [
      createSectionItem(translate("settings.identity"), [
        {
          icon: "qr",
          title: translate("link.own"),
          text: translate("settings.linkText"),
          actions: [{ label: translate("link.show"), run: openOwnLinkDialog }],
        },
        {
          icon: "ticket",
          title: translate("settings.tokens", { count: status?.available_count ?? 0 }),
          text: translate("settings.tokensText"),
          actions: [{ label: translate("voucher.add"), run: openVoucherDialog }],
        },
      ]),
      createSectionItem(translate("settings.privacy"), [
        {
          icon: "globe",
          title: translate("proxy.title"),
          text: proxy ? translate("proxy.current", { address: proxy }) : translate("proxy.none"),
          actions: [!app.fixed_proxy && { label: translate("proxy.change"), run: openProxyDialog }],
        },
        {
          icon: "lock",
          title: translate("passphrase.label"),
          text: translate("settings.passphraseText"),
          actions: [{ label: translate("passphrase.change"), run: openPassphraseDialog }],
        },
      ]),
      createSectionItem(translate("settings.loss"), [
        {
          icon: "backup",
          title: translate("backup.title"),
          text: translate("settings.backupText"),
          actions: [{ label: translate("backup.open"), run: openBackupDialog }],
        },
        {
          icon: "key",
          title: translate("recoveryCode.label"),
          text: translate(status?.has_recovery_code ? "settings.codeText" : "warning.noCodeText"),
          actions: [
            !status?.has_recovery_code && { label: translate("recoveryCode.create"), run: openRecoveryCodeDialog },
          ],
        },
        {
          icon: "recover",
          title: translate("settings.lockout"),
          text: translate("settings.lockoutText"),
          actions: [{ label: translate("recovery.open"), run: openRecoveryDialog }],
        },
        {
          icon: "trash",
          title: translate("wipe.open"),
          text: translate("wipe.settingsText"),
          actions: [{ label: translate("wipe.open"), style: "danger", run: openWipeDialog }],
        },
      ]),
      createSectionItem(translate("settings.about"), [
        {
          icon: "info",
          title: translate("settings.version", { version: app.version }),
          text: translate("app.unaudited"),
          actions: [{ label: translate("shortcuts.title"), run: openShortcutsDialog }],
        },
        {
          icon: "power",
          title: translate("settings.quitTitle"),
          text: translate("settings.quitText"),
          actions: [{ label: translate("settings.quit"), run: () => endSession("app.quit") }],
        },
      ]),
    ];
  });
}

export function openProxyDialog() {
  const [connection, passphrase] = [
    createConnectionFields(store.proxy),
    createPassphraseField(translate("passphrase.label")),
  ];
  openFormDialog({
    title: translate("proxy.change"),
    text: translate("proxy.changeText"),
    content: [connection.element, passphrase.element],
    submitLabel: translate("common.save"),
    submit: async () => {
      const [address, parameters] = [await connection.readValue(), { passphrase: passphrase.input.value }];
      const change = address
        ? applyChange("proxy.set", { ...parameters, address })
        : applyChange("proxy.clear", parameters);
      await change.catch(explainIncorrectPassphrase(passphrase.input));
    },
  });
}

async function openPassphraseDialog() {
  const [current, replacement] = [
    createPassphraseField(translate("passphrase.current")),
    await createNewPassphraseFields(),
  ];
  openFormDialog({
    title: translate("passphrase.change"),
    content: [current.element, ...replacement.elements],
    submitLabel: translate("common.save"),
    submit: async () => {
      const parameters = { passphrase: current.input.value, new_passphrase: await replacement.readValue() };
      await callMethod("passphrase.change", parameters).catch(explainIncorrectPassphrase(current.input));
      discardUnusedSecrets();
      showToast(translate("passphrase.changed"));
    },
  });
}

function openBackupDialog() {
  const passphrase = createPassphraseField(translate("passphrase.label"));
  openFormDialog({
    title: translate("backup.open"),
    text: translate("backup.text"),
    content: [passphrase.element],
    submitLabel: translate("backup.submit"),
    submit: async (showProgress) => {
      showProgress(translate("backup.progress"));
      const { base64 } = await callMethod("backup", { passphrase: passphrase.input.value }).catch(
        explainIncorrectPassphrase(passphrase.input),
      );
      saveFile(`backup-${new Date().toISOString().slice(0, 10)}.bin`, decodeBase64(base64));
      showToast(translate("backup.done"));
    },
  });
}

function openShortcutsDialog() {
  const rows = SHORTCUTS.flatMap(([key, keys]) => [
    createElement("dt", {}, translate(key)),
    createElement(
      "dd",
      { dir: "ltr" },
      keys.split(" ").map((name) => createElement("kbd", {}, name)),
    ),
  ]);
  openDialog().showStep({
    title: translate("shortcuts.title"),
    content: [createElement("dl", { class: "facts" }, rows)],
  });
}
