// The dialogs that add, verify, rename, block and remove contacts.

import { createButton } from "../controls/buttons.js";
import { createNotice } from "../controls/feedback.js";
import { createOption, createTextField } from "../controls/forms.js";
import { createLinkCard } from "../controls/identity.js";
import { createScannableField } from "../controls/scanner.js";
import { openDialog, openFormDialog } from "../controls/surfaces.js";
import { createElement } from "../dom.js";
import { explainErrors } from "../errors.js";
import { formatList, translate } from "../i18n.js";
import { callMethod, ErrorCode } from "../rpc.js";
import { applyChange, applyDeletion, findConversation, getDisplayName, navigate, store } from "../store.js";
import { dismissWarnings } from "./warnings.js";

/** @import {Conversation} from "../types.js" */

/**
 * @param {string} [value]
 * @param {string} [label]
 * @param {string} [hint]
 */ export function createNameField(value, label = translate("contact.name"), hint = translate("contact.nameHint")) {
  const field = createTextField(label, { value, hint });
  const explainError = explainErrors(field.input, {
    [ErrorCode.ALREADY_EXISTS]: "contact.duplicate",
    [ErrorCode.INVALID_VALUE]: "contact.invalidName",
  });
  return { ...field, explainError };
}

function createLinkField() {
  const field = createScannableField(translate("link.label"), translate("link.hint"));
  return { ...field, explainError: explainErrors(field.input, { [ErrorCode.INVALID_PARAMETERS]: "link.invalid" }) };
}

export function openAddContactDialog() {
  const [name, link] = [createNameField(), createLinkField()];
  const dialog = openFormDialog({
    title: translate("contact.add"),
    content: [name.element, link.element],
    submitLabel: translate("contact.addSubmit"),
    submit: async () => {
      const parameters = { name: name.input.value, link: link.input.value };
      const contact = await applyChange("contact.create", parameters).catch(link.explainError).catch(name.explainError);
      dialog.close();
      navigate({ kind: "conversation", name: contact.name });
    },
  });
}

export async function openOwnLinkDialog() {
  const { link } = await callMethod("invite");
  const content = [await createLinkCard(link)];
  openDialog().showStep({ title: translate("link.own"), text: translate("link.ownText"), content });
}

/**
 * @param {string} name
 * @param {string} newName
 */
export function showRenamed(name, newName) {
  const draft = store.drafts.get(name) ?? "";
  store.drafts.delete(name);
  store.drafts.set(newName, draft);
  navigate({ kind: "conversation", name: newName });
}

/** @param {string} name A stranger for which a name is suggested. */
export async function acceptContact(name) {
  showRenamed(name, (await applyChange("contact.accept", { name })).name);
}

/**
 * Renames a contact. A stranger is added by its link instead, so that it learns of this user's later moves.
 * @param {Conversation} conversation
 */
export function openNameDialog({ name, link, mailbox, is_stranger, group }) {
  const field = createNameField(is_stranger ? "" : name);
  const dialog = openFormDialog({
    title: translate(is_stranger ? "contact.addStranger" : "contact.rename"),
    content: [field.element],
    submitLabel: translate("common.save"),
    submit: async () => {
      const isActive = store.mailboxes.some((other) => other.name === mailbox && !other.is_retired);
      const { name: newName } = await callMethod("app.check", { name: field.input.value }).catch(field.explainError);
      const change =
        is_stranger && link && isActive
          ? applyChange("contact.create", { name: newName, link, mailbox })
          : applyChange(group ? "group.rename" : "contact.rename", { name, new_name: newName });
      await change.catch(field.explainError);
      dialog.close();
      showRenamed(name, newName);
    },
  });
}

/** @param {string} name */
export function openReplaceLinkDialog(name) {
  const link = createLinkField();
  openFormDialog({
    title: translate("contact.replaceLink"),
    text: translate("contact.replaceLinkText", { name: getDisplayName(name) }),
    content: [link.element],
    submitLabel: translate("common.save"),
    submit: () => applyChange("contact.add", { name, link: link.input.value }).catch(link.explainError),
  });
}

/** @param {string} name */
export async function openVerificationDialog(name) {
  /** @type {{safety_number: string}} */
  const { safety_number } = await callMethod("contact.verify", { name });
  const [dialog, parameters] = [openDialog(), { name: getDisplayName(name) }];
  const showNumber = () => {
    const isVerified = findConversation(name)?.is_verified;
    const toggleVerification = async () => {
      await applyChange("contact.set_verified", { name, safety_number: isVerified ? null : safety_number });
      if (findConversation(name)?.is_verified) await dismissWarnings(name, "contact_changed");
      showNumber();
    };
    const replaceLink = () => {
      dialog.close();
      openReplaceLinkDialog(name);
    };
    const buttons = isVerified
      ? [
          createButton({ label: translate("verification.clear"), run: toggleVerification }),
          createButton({ label: translate("common.done"), style: "primary", run: dialog.close }),
        ]
      : [
          createButton({ label: translate("verification.differ"), run: replaceLink }),
          createButton({ label: translate("verification.match"), style: "primary", run: toggleVerification }),
        ];
    const groups = safety_number.split(" ").map((group) => createElement("span", {}, `${group} `));
    const content = [
      createElement("p", { class: "safety-number code", dir: "ltr" }, groups),
      isVerified && createNotice({ level: "success", text: translate("verification.verifiedText", parameters) }),
      createElement("div", { class: "form-buttons" }, buttons),
    ];
    dialog.showStep({
      title: translate("verification.title"),
      text: translate("verification.text", parameters),
      content,
    });
  };
  showNumber();
}

/** @param {string} name */
export function openBlockDialog(name) {
  const groups = store.conversations.flatMap(({ group }) => (group?.state === "member" ? group : []));
  const describeGroups = (
    /** @type {"contact.blockLeavesGroups" | "contact.blockRemovesMember"} */ key,
    /** @type {string | null} */ administrator,
  ) => {
    const names = groups
      .filter((group) => group.administrator === administrator && group.members.includes(name))
      .map((group) => group.name);
    return names.length > 0 && createNotice({ level: "warning", text: translate(key, { names: formatList(names) }) });
  };
  openFormDialog({
    title: translate("contact.blockTitle", { name: getDisplayName(name) }),
    text: translate("contact.blockText"),
    content: [describeGroups("contact.blockLeavesGroups", name), describeGroups("contact.blockRemovesMember", null)],
    submitLabel: translate("contact.block"),
    isDangerous: true,
    submit: () => applyChange("contact.block", { name }),
  });
}

/** @param {string} name */
export function openClearDialog(name) {
  openFormDialog({
    title: translate("contact.clearTitle"),
    text: translate("contact.clearText"),
    submitLabel: translate("common.delete"),
    isDangerous: true,
    submit: (showProgress) => {
      showProgress(translate("common.deleting"));
      return applyDeletion("history.clear", { name });
    },
  });
}

/** @param {Conversation} conversation */
export function openRemoveDialog({ name, is_blocked }) {
  const block = createOption(translate("contact.alsoBlock"), { hint: translate("contact.alsoBlockHint") });
  openFormDialog({
    title: translate("contact.removeTitle", { name: getDisplayName(name) }),
    text: translate("contact.removeText"),
    content: [!is_blocked && block.element],
    submitLabel: translate("common.delete"),
    isDangerous: true,
    submit: async (showProgress) => {
      showProgress(translate("common.deleting"));
      if (block.input.checked) await callMethod("contact.block", { name });
      await applyDeletion("contact.remove", { name });
      store.drafts.delete(name);
    },
  });
}
