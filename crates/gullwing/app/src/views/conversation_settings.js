// The settings that a contact and a group both have.

import { createFieldset, createOption } from "../controls/forms.js";
import { openFormDialog } from "../controls/surfaces.js";
import { generateId } from "../dom.js";
import { translate } from "../i18n.js";
import { applyChange } from "../store.js";

/** @import {Conversation} from "../types.js" */

/** @param {Conversation} conversation */
export function openConfirmationsDialog({ name, confirms_immediately }) {
  const common = /** @type {const} */ ({ type: "radio", name: generateId() });
  const delayed = createOption(translate("confirmations.delayed"), {
    ...common,
    isChecked: !confirms_immediately,
    hint: translate("confirmations.delayedHint"),
  });
  const immediate = createOption(translate("confirmations.immediate"), {
    ...common,
    isChecked: confirms_immediately,
    hint: translate("confirmations.immediateHint"),
  });
  openFormDialog({
    title: translate("confirmations.title"),
    content: [createFieldset(translate("confirmations.legend"), delayed.element, immediate.element)],
    submitLabel: translate("common.save"),
    submit: () => applyChange("confirmations.set", { name, is_immediate: immediate.input.checked }),
  });
}
