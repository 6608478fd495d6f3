// Paying for messages.

import { showToast } from "../controls/feedback.js";
import { openFormDialog } from "../controls/surfaces.js";
import { explainErrors } from "../errors.js";
import { translate } from "../i18n.js";
import { ErrorCode } from "../rpc.js";
import { applyChange } from "../store.js";
import { createVoucherField } from "./secrets.js";

export function openVoucherDialog() {
  const voucher = createVoucherField();
  openFormDialog({
    title: translate("voucher.add"),
    content: [voucher.element],
    submitLabel: translate("voucher.submit"),
    submit: async (showProgress) => {
      const code = await voucher.readValue();
      showProgress(translate("voucher.progress"));
      const explainRefusal = explainErrors(voucher.input, { [ErrorCode.VOUCHER_REQUIRED]: "voucher.refused" });
      const { available_count } = await applyChange("voucher.add", { code }).catch(explainRefusal);
      showToast(translate("voucher.added", { count: available_count }));
    },
  });
}
