// The settings that a contact and a group both have.

import { createFieldset, createOption } from "../controls/forms.js";
import { openFormDialog } from "../controls/surfaces.js";
import { generateId } from "../dom.js";
import { formatDuration, translate } from "../i18n.js";
import { applyChange } from "../store.js";
import { applySharedChange } from "./groups.js";

/** @import {Conversation} from "../types.js" */

const TIMER_CHOICES_S = [300, 3600, 8 * 3600, 86_400, 7 * 86_400, 28 * 86_400];

/** @param {Conversation} conversation */
export function openConfirmationsDialog({ id: conversation_id, confirms_immediately }) {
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
    submit: () => applyChange("confirmations.set", { conversation_id, is_immediate: immediate.input.checked }),
  });
}

/** @param {Conversation} conversation */
export function openTimerDialog({ id: conversation_id, timer_seconds }) {
  const [choices, groupName] = [[...new Set([null, ...TIMER_CHOICES_S, timer_seconds])], generateId()];
  const options = choices.map((seconds) =>
    createOption(seconds ? formatDuration(seconds) : translate("timer.off"), {
      type: "radio",
      name: groupName,
      isChecked: seconds === timer_seconds,
    }),
  );
  openFormDialog({
    title: translate("timer.title"),
    text: translate("timer.text"),
    content: [
      createFieldset(
        translate("timer.legend"),
        options.map((option) => option.element),
      ),
    ],
    submitLabel: translate("common.save"),
    submit: () => {
      const seconds = choices[options.findIndex((option) => option.input.checked)];
      return seconds
        ? applySharedChange("timer.set", { conversation_id, seconds })
        : applySharedChange("timer.clear", { conversation_id });
    },
  });
}
