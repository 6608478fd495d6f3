// The dialogs that add, verify, rename, block and remove contacts.

import { createButton } from "../controls/buttons.js";
import { createNotice } from "../controls/feedback.js";
import { createOption, createTextField } from "../controls/forms.js";
import { createLinkCard } from "../controls/identity.js";
import { createScannableField } from "../controls/scanner.js";
import { openDialog, openFormDialog } from "../controls/surfaces.js";
import { createElement } from "../dom.js";
import { setDraft } from "../drafts.js";
import { explainErrors, InputError } from "../errors.js";
import { formatList, translate } from "../i18n.js";
import { waitForRelease } from "../input.js";
import { callMethod, ErrorCode } from "../rpc.js";
import {
  applyChange,
  applyDeletion,
  coalesceCalls,
  findConversation,
  findConversationById,
  findTipLine,
  followStore,
  getDisplayName,
  getSelector,
  navigate,
  notifyChange,
  store,
} from "../store.js";
import { dismissWarnings } from "./warnings.js";

/** @import {Notice} from "../controls/feedback.js" */
/** @import {StringKey} from "../i18n.js" */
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
      if (contact.is_own_link) throw new InputError(translate("link.isOwn"), link.input);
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

/** @param {string} name A stranger for which a name is suggested. */
export async function acceptContact(name) {
  navigate({ kind: "conversation", name: (await applyChange("contact.accept", { name })).name });
}

/**
 * Renames a contact. A stranger is added by its link instead, so that it learns of this user's later moves.
 * @param {Conversation} conversation
 */
export function openNameDialog({ id, name, link, mailbox, is_stranger, group }) {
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
          : applyChange(group ? "group.rename" : "contact.rename", { conversation_id: id, new_name: newName });
      if ((await change.catch(field.explainError))?.is_own_link) throw new InputError(translate("link.isOwn"));
      dialog.close();
      navigate({ kind: "conversation", name: newName });
    },
  });
}

/** @param {string} name */
export function openReplaceLinkDialog(name) {
  const [link, id] = [createLinkField(), findConversation(name)?.id ?? ""];
  openFormDialog({
    title: translate("contact.replaceLink"),
    text: translate("contact.replaceLinkText", { name: getDisplayName(name) }),
    content: [link.element],
    submitLabel: translate("common.save"),
    submit: async () => {
      await applyChange("contact.add", { conversation_id: id, link: link.input.value }).catch(link.explainError);
      if (findConversationById(id)?.is_revoked) throw new InputError(translate("link.revoked"), link.input);
    },
  });
}

/** @param {string} name */
export async function openVerificationDialog(name) {
  /** @type {() => Promise<string>} */
  const readNumber = async () => (await callMethod("contact.verify", { name })).safety_number;
  let [safetyNumber, hasChanged, shownState] = [await readNumber(), false, ""];
  const [dialog, parameters] = [openDialog(), { name: getDisplayName(name) }];
  const createAction = (/** @type {StringKey} */ key, /** @type {() => unknown} */ run, isPrimary = false) =>
    createButton({ label: translate(key), run, style: isPrimary ? "primary" : undefined });
  const setVerified = async (/** @type {string | null} */ safety_number) => {
    await applyChange("contact.set_verified", { name, safety_number });
    if (findConversation(name)?.is_verified) await dismissWarnings(name, "contact_changed");
  };
  const replaceLink = () => {
    dialog.close();
    openReplaceLinkDialog(name);
  };
  const acknowledgeChange = () => {
    hasChanged = false;
    showNumber();
  };
  /** @returns {{notice?: Notice, buttons: HTMLElement[]}} */
  const describeState = () => {
    const { is_verified, is_revoked, has_conflict } = findConversation(name) ?? {};
    if (is_revoked || has_conflict) {
      const text = translate(has_conflict ? "warning.conflict" : "warning.revoked", parameters);
      return { notice: { level: "danger", text }, buttons: [createAction("contact.replaceLink", replaceLink, true)] };
    }
    // A click that was meant for the earlier number must not verify this one.
    if (hasChanged) {
      const buttons = [createAction("verification.compareAgain", acknowledgeChange, true)];
      return { notice: { level: "warning", text: translate("verification.changed") }, buttons };
    }
    if (!is_verified) {
      const matchButton = createAction("verification.match", () => setVerified(safetyNumber), true);
      return { buttons: [createAction("verification.differ", replaceLink), matchButton] };
    }
    return {
      notice: { level: "success", text: translate("verification.verifiedText", parameters) },
      buttons: [
        createAction("verification.clear", () => setVerified(null)),
        createAction("common.done", dialog.close, true),
      ],
    };
  };
  const showNumber = () => {
    const { notice, buttons } = describeState();
    const state = JSON.stringify([safetyNumber, notice]);
    if (state === shownState) return;
    shownState = state;
    const groups = safetyNumber.split(" ").map((group) => createElement("span", {}, `${group} `));
    const content = [
      createElement("p", { class: "safety-number code", dir: "ltr" }, groups),
      notice && createNotice(notice),
      createElement("div", { class: "form-buttons" }, buttons),
    ];
    dialog.showStep({
      title: translate("verification.title"),
      text: translate("verification.text", parameters),
      content,
    });
  };
  const refreshNumber = async () => {
    if (!findConversation(name)) return dialog.close();
    const newNumber = await readNumber();
    await waitForRelease();
    [safetyNumber, hasChanged] = [newNumber, hasChanged || newNumber !== safetyNumber];
    showNumber();
  };
  followStore(dialog, coalesceCalls(refreshNumber));
  showNumber();
}

/** @param {string} name */
export function openBlockDialog(name) {
  const selector = getSelector(name);
  const conversation = findConversation(name);
  const isSource = conversation && findTipLine(conversation);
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
    content: [
      isSource && createNotice({ level: "info", text: translate("contact.blockSource") }),
      describeGroups("contact.blockLeavesGroups", name),
      describeGroups("contact.blockRemovesMember", null),
    ],
    submitLabel: translate("contact.block"),
    isDangerous: true,
    submit: () => applyChange("contact.block", selector),
  });
}

/** @param {Conversation} conversation */
export function openClearDialog({ id }) {
  openFormDialog({
    title: translate("contact.clearTitle"),
    text: translate("contact.clearText"),
    submitLabel: translate("common.delete"),
    isDangerous: true,
    submit: async (showProgress) => {
      showProgress(translate("common.deleting"));
      await setDraft(id, "");
      notifyChange();
      await applyDeletion("history.clear", { conversation_id: id });
    },
  });
}

/** @param {Conversation} conversation */
export function openRemoveDialog({ id, name, is_blocked }) {
  const block = createOption(translate("contact.alsoBlock"), { hint: translate("contact.alsoBlockHint") });
  openFormDialog({
    title: translate("contact.removeTitle", { name: getDisplayName(name) }),
    text: translate("contact.removeText"),
    content: [!is_blocked && block.element],
    submitLabel: translate("common.delete"),
    isDangerous: true,
    submit: async (showProgress) => {
      showProgress(translate("common.deleting"));
      if (block.input.checked) await callMethod("contact.block", { conversation_id: id });
      await applyDeletion("contact.remove", { conversation_id: id });
    },
  });
}
