// Paying for messages.

import { showToast } from "../controls/feedback.js";
import { openFormDialog } from "../controls/surfaces.js";
import { translate } from "../i18n.js";
import { applyChange } from "../store.js";
import { createVoucherField } from "./secrets.js";

export function openVoucherDialog() {
  const voucher = createVoucherField();
  openFormDialog({
    title: translate("voucher.add"),
    content: [voucher.element],
    submitLabel: translate("voucher.submit"),
    submit: async (showProgress, runCancellable) => {
      showProgress(translate("voucher.progress"));
      const code = await runCancellable(voucher.checkValue(false));
      const { available_count } = await applyChange("voucher.add", { code }).catch(voucher.explainRefusal);
      showToast(translate("voucher.added", { count: available_count }));
    },
  });
}
