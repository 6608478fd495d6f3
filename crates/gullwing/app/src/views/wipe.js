// Erasing the identity.

import { createNotice } from "../controls/feedback.js";
import { openFormDialog } from "../controls/surfaces.js";
import { translate } from "../i18n.js";
import { callMethod } from "../rpc.js";

export function openWipeDialog() {
  openFormDialog({
    title: translate("wipe.title"),
    text: translate("wipe.text"),
    content: [createNotice({ level: "warning", text: translate("wipe.remains") })],
    submitLabel: translate("wipe.submit"),
    isDangerous: true,
    submit: () => callMethod("app.wipe"),
  });
}
