// Inviting a person with one link, and joining with one.

import { createButton } from "../controls/buttons.js";
import { createErrorNotice, createProgress } from "../controls/feedback.js";
import { createForm } from "../controls/forms.js";
import { createLinkCard } from "../controls/identity.js";
import { openDialog, showScreen } from "../controls/surfaces.js";
import { createElement } from "../dom.js";
import { explainErrors, InputError } from "../errors.js";
import { translate } from "../i18n.js";
import { callMethod, ErrorCode } from "../rpc.js";
import { applyChange } from "../store.js";
import { createNameField } from "./contacts.js";
import { createVoucherField } from "./secrets.js";
import { openVoucherDialog } from "./tokens.js";

/** @import {FormOptions} from "../controls/forms.js" */

export function openInvitationDialog() {
  const [dialog, name] = [openDialog(), createNameField()];
  const voucher = createVoucherField({ isOptional: true, hint: translate("invitation.voucherHint") });
  /** The name whose earlier invitation the user has been told of. */
  let warnedName = "";
  /** @type {FormOptions["submit"]} */
  const submit = async (showProgress, runCancellable) => {
    if (warnedName !== name.input.value && (await callMethod("invitation.exists", { name: name.input.value }))) {
      warnedName = name.input.value;
      throw new InputError(translate("invitation.exists"), name.input);
    }
    showProgress(translate("tipLines.progress"));
    const code = await runCancellable(voucher.checkValue(false));
    const parameters = { single_use: true, name: name.input.value, voucher: code };
    const { link } = await applyChange("invite", parameters).catch(name.explainError).catch(voucher.explainRefusal);
    const title = translate("invitation.linkTitle", { name: parameters.name.trim() });
    dialog.showStep({ title, text: translate("invitation.linkText"), content: [await createLinkCard(link)] });
  };
  const form = createForm({
    content: [name.element, voucher.element],
    submitLabel: translate("invitation.create"),
    submit,
  });
  dialog.showStep({ title: translate("invitation.open"), text: translate("invitation.text"), content: [form] });
}

/**
 * Makes a new identity write to its inviter, and offers a retry if that fails.
 * @param {{link: string, name: string}} parameters Those of `join`.
 * @param {() => unknown} finish
 * @returns {Promise<void>}
 */
export async function runJoin(parameters, finish) {
  showScreen({ title: translate("welcome.join"), content: [createProgress(translate("join.progress"))] });
  try {
    await callMethod("join", parameters).catch(
      explainErrors(undefined, { [ErrorCode.VOUCHER_REQUIRED]: "join.noTokens" }),
    );
  } catch (error) {
    const buttons = [
      createButton({ label: translate("common.later"), run: () => callMethod("setup.finish").then(finish) }),
      createButton({ label: translate("voucher.add"), run: openVoucherDialog }),
      createButton({ label: translate("common.retry"), style: "primary", run: () => runJoin(parameters, finish) }),
    ];
    const content = [createErrorNotice(error), createElement("div", { class: "form-buttons" }, buttons)];
    return showScreen({ title: translate("join.failed"), content });
  }
  await finish();
}
