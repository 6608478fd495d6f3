// The screens of an identity that cannot be used at the moment.

import { createButton } from "../controls/buttons.js";
import { createNotice } from "../controls/feedback.js";
import { createForm, createPassphraseField } from "../controls/forms.js";
import { showScreen } from "../controls/surfaces.js";
import { explainIncorrectPassphrase } from "../errors.js";
import { translate } from "../i18n.js";
import { callMethod } from "../rpc.js";
import { store } from "../store.js";
import { openWipeDialog } from "./wipe.js";

export function showUnlock() {
  const passphrase = createPassphraseField(translate("passphrase.label"));
  const form = createForm({
    content: [passphrase.element],
    submitLabel: translate("unlock.submit"),
    submit: (showProgress) => {
      showProgress(translate("unlock.progress"));
      return callMethod("app.unlock", { passphrase: passphrase.input.value }).catch(
        explainIncorrectPassphrase(passphrase.input),
      );
    },
  });
  const { error } = store.app;
  const notice = error && createNotice({ level: "danger", text: translate("error.storage"), detail: error });
  showScreen({
    title: translate("unlock.title"),
    text: translate("unlock.text"),
    hasLogo: true,
    content: [
      notice,
      form,
      createButton({ label: translate("wipe.open"), icon: "trash", style: "quiet", run: openWipeDialog }),
    ],
  });
}

/** @param {"closed.stopped" | "closed.expiredLink"} reason */
export function showClosed(reason) {
  document.title = translate("app.name");
  showScreen({ title: translate(reason), text: translate("closed.text"), hasLogo: true, content: [] });
}
