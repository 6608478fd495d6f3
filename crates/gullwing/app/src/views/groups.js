// Creating a group, and its members, actions and warnings.

import { createButton, createMenuButton } from "../controls/buttons.js";
import { createNotice, showToast } from "../controls/feedback.js";
import { createFieldset, createOption } from "../controls/forms.js";
import { createAvatar } from "../controls/identity.js";
import { openDialog, openFormDialog } from "../controls/surfaces.js";
import { createElement } from "../dom.js";
import { explainErrors, InputError } from "../errors.js";
import { formatList, translate } from "../i18n.js";
import { callMethod, ErrorCode } from "../rpc.js";
import {
  applyChange,
  applyDeletion,
  findConversation,
  findConversationById,
  followStore,
  getDisplayName,
  navigate,
  needsAttention,
  store,
} from "../store.js";
import { createNameField, openNameDialog } from "./contacts.js";

/** @import {Action} from "../controls/buttons.js" */
/** @import {Notice} from "../controls/feedback.js" */
/** @import {Conversation, Group} from "../types.js" */

/** After this, the program tells the others in the background. */
const CHANGE_TIMEOUT_S = 10;
const MAX_NAMED_MEMBER_COUNT = 3;

/**
 * Calls a method that changes a conversation at all its ends.
 * @param {string} method
 * @param {object} parameters
 */
export async function applySharedChange(method, parameters) {
  const result = await applyChange(method, { ...parameters, timeout: CHANGE_TIMEOUT_S });
  if (result.status === "pending") showToast(translate("group.pendingChange"), result.reason, 10_000);
}

/**
 * Returns a checkbox per contact that can be invited. `readValue` returns the selected contacts' ids.
 * @param {string[]} memberNames
 */
function createMemberField(memberNames) {
  const isCandidate = (/** @type {Conversation} */ { name, group, is_stranger, is_blocked, revoked_contact }) =>
    !group && !is_stranger && !is_blocked && !revoked_contact && !memberNames.includes(name);
  const collator = new Intl.Collator();
  const candidates = store.conversations.filter(isCandidate).sort((a, b) => collator.compare(a.name, b.name));
  const options = candidates.map(({ name }) => createOption(getDisplayName(name)));
  const list = candidates.length
    ? createElement(
        "div",
        { class: "checklist" },
        options.map((option) => option.element),
      )
    : createNotice({ level: "info", text: translate("group.noCandidates") });
  const selectAll = () => options.forEach((option) => (option.input.checked = true));
  const allButton =
    candidates.length > 1 &&
    createElement("button", { type: "button", class: "text-button", onclick: selectAll }, translate("group.selectAll"));
  const hint = createElement(
    "p",
    { class: "hint" },
    allButton,
    allButton && createElement("br"),
    translate("group.membersHint"),
  );
  const readValue = () => {
    const selectedIds = candidates.filter((_, index) => options[index].input.checked).map(({ id }) => id);
    if (!selectedIds.length) throw new InputError(translate("group.noSelection"), options[0]?.input);
    return selectedIds;
  };
  return { element: createFieldset(translate("group.contacts"), list, hint), readValue };
}

const explainRefusedMember = explainErrors(undefined, { [ErrorCode.INVALID_STATE]: "group.refusedMember" });

export function openGroupCreationDialog() {
  const [name, members] = [
    createNameField("", translate("group.name"), translate("group.nameHint")),
    createMemberField([]),
  ];
  const immediate = createOption(translate("group.immediate"), { hint: translate("group.immediateHint") });
  const dialog = openFormDialog({
    title: translate("group.create"),
    content: [name.element, members.element, immediate.element],
    submitLabel: translate("group.createSubmit"),
    submit: async (showProgress) => {
      const contact_ids = members.readValue();
      const { name: storedName } = await callMethod("app.check", { name: name.input.value }).catch(name.explainError);
      showProgress(translate("group.inviting"));
      await applySharedChange("group.create", { name: storedName, contact_ids })
        .catch(explainErrors(name.input, { [ErrorCode.ALREADY_EXISTS]: "contact.duplicate" }))
        .catch(explainRefusedMember);
      if (immediate.input.checked) await applyChange("confirmations.set", { name: storedName, is_immediate: true });
      dialog.close();
      navigate({ kind: "conversation", name: storedName });
    },
  });
}

/** @param {Group} group */
function openAdditionDialog({ name, members: memberNames }) {
  const [members, conversation_id] = [createMemberField(memberNames), findConversation(name)?.id];
  openFormDialog({
    title: translate("group.add"),
    content: [members.element],
    submitLabel: translate("group.addSubmit"),
    submit: async (showProgress) => {
      const contact_ids = members.readValue();
      showProgress(translate("group.inviting"));
      const changes = contact_ids.map((contact_id) => applySharedChange("group.add", { conversation_id, contact_id }));
      await Promise.all(changes).catch(explainRefusedMember);
    },
  });
}

/** @param {string} name */
export function openMembersDialog(name) {
  const [dialog, conversation_id] = [openDialog(), findConversation(name)?.id ?? ""];
  let shownState = "";
  const showMembers = () => {
    const group = findConversationById(conversation_id)?.group;
    if (!group) return dialog.close();
    const state = JSON.stringify([
      group,
      group.members.map(findConversation).map((member) => [member?.id, describeMember(group, member)]),
    ]);
    if (state === shownState) return;
    shownState = state;
    const canEdit = group.administrator === null && group.state === "member";
    const createRow = (/** @type {string} */ contact) => {
      const [conversation, displayName] = [findConversation(contact), getDisplayName(contact)];
      const openConversation = () => {
        dialog.close();
        navigate({ kind: "conversation", name: contact });
      };
      const remove = () =>
        openFormDialog({
          title: translate("group.removeTitle", { name: displayName }),
          text: translate("group.removeText"),
          submitLabel: translate("group.remove"),
          isDangerous: true,
          submit: () =>
            applySharedChange("group.remove", {
              conversation_id,
              ...(conversation ? { contact_id: conversation.id } : { contact }),
            }),
        });
      const menu = createMenuButton("more", translate("group.memberMenu", { name: displayName }), () => [
        { label: translate("group.openMember"), icon: "message", run: openConversation },
        canEdit && { label: translate("group.remove"), icon: "userRemove", style: "danger", run: remove },
      ]);
      const text = createElement(
        "div",
        {},
        createElement("bdi", {}, displayName),
        createElement("p", { class: "hint" }, describeMember(group, conversation)),
      );
      return createElement("li", {}, conversation && createAvatar(conversation), text, menu);
    };
    const addButton =
      canEdit &&
      createButton({
        label: translate("group.add"),
        icon: "userAdd",
        run: () => openAdditionDialog(group),
      });
    const content = [createElement("ul", { class: "member-list" }, group.members.map(createRow)), addButton];
    dialog.showStep({
      title: translate("group.members"),
      text: canEdit ? translate("group.ownAdministration") : undefined,
      content,
    });
  };
  followStore(dialog, showMembers);
  showMembers();
}

/**
 * @param {Group} group
 * @param {Conversation | undefined} member
 */
function describeMember(group, member) {
  if (!member) return "";
  if (member.is_blocked) return translate("contact.blocked");
  if (needsAttention(member)) return translate("sidebar.warning");
  if (group.invited.includes(member.name)) return translate("group.invitedMember");
  const verification = translate(member.is_verified ? "verification.verified" : "verification.unverified");
  return group.administrator === member.name ? `${translate("group.administrator")} · ${verification}` : verification;
}

/** @param {Group} group */
export function describeGroup({ state, members, invited }) {
  if (state !== "member") return translate(`group.state.${state}`);
  const memberCount = translate("group.memberCount", { count: members.length - invited.length + 1 });
  return invited.length
    ? `${memberCount} · ${translate("group.invitedCount", { count: invited.length })}`
    : memberCount;
}

/** @param {Group} group */
function openLeaveDialog({ name, administrator }) {
  const conversation_id = findConversation(name)?.id;
  openFormDialog({
    title: translate("group.leaveTitle", { name }),
    text: translate(administrator === null ? "group.closeText" : "group.leaveText"),
    submitLabel: translate("group.leave"),
    isDangerous: true,
    submit: () => applySharedChange("group.leave", { conversation_id }),
  });
}

/** @param {Group} group */
function openDeletionDialog({ name }) {
  const conversation_id = findConversation(name)?.id;
  openFormDialog({
    title: translate("contact.removeTitle", { name }),
    text: translate("group.deleteText"),
    submitLabel: translate("common.delete"),
    isDangerous: true,
    submit: () => applyDeletion("group.delete", { conversation_id }),
  });
}

/**
 * @param {Conversation} conversation
 * @param {Group} group
 * @param {(Action | false)[]} commonActions
 * @returns {(Action | false)[]}
 */
export function listGroupActions(conversation, group, commonActions) {
  return [
    { label: translate("contact.rename"), icon: "rename", run: () => openNameDialog(conversation) },
    ...commonActions,
    group.state === "member"
      ? { label: translate("group.leave"), icon: "leave", style: "danger", run: () => openLeaveDialog(group) }
      : { label: translate("group.delete"), icon: "close", style: "danger", run: () => openDeletionDialog(group) },
  ];
}

/** @param {Group} group */
export function listGroupNotices(group) {
  const { name, state } = group;
  /** @type {Notice[]} */
  const notices = [];
  if (state === "left" || state === "removed") {
    const actions = [{ label: translate("group.delete"), run: () => openDeletionDialog(group) }];
    return [/** @type {Notice} */ ({ level: "info", text: translate(`group.state.${state}`), actions })];
  }
  const actions = [{ label: translate("group.showMembers"), run: () => openMembersDialog(name) }];
  const suspectNames = group.members.filter((member) => needsAttention(findConversation(member)));
  if (group.is_administrator_revoked) {
    notices.push({
      level: "danger",
      title: translate("group.administratorRevoked"),
      text: translate("group.administratorRevokedText"),
      actions,
    });
  } else if (suspectNames.length) {
    notices.push({
      level: "warning",
      text: translate("group.memberWarning", { names: formatNames(suspectNames.map(getDisplayName)) }),
      actions: [
        { label: translate("group.openMember"), run: () => navigate({ kind: "conversation", name: suspectNames[0] }) },
      ],
    });
  }
  if (state === "invited") {
    const parameters = { name: getDisplayName(group.administrator ?? "") };
    notices.push({
      level: "info",
      icon: "group",
      title: translate("group.invitation", parameters),
      text: translate(
        group.confirms_immediately ? "group.immediateInvitationText" : "group.invitationText",
        parameters,
      ),
      actions: [
        { label: translate("group.accept"), style: "primary", run: () => applySharedChange("group.accept", { name }) },
        { label: translate("group.decline"), run: () => applySharedChange("group.leave", { name }) },
      ],
    });
  }
  return notices;
}

/**
 * Returns the first few of `names`, and the number of the others.
 * @param {string[]} names
 */
export function formatNames(names) {
  if (names.length <= MAX_NAMED_MEMBER_COUNT + 1) return formatList(names);
  const others = translate("group.others", { count: names.length - MAX_NAMED_MEMBER_COUNT });
  return formatList([...names.slice(0, MAX_NAMED_MEMBER_COUNT), others]);
}
