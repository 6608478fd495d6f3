// The steps in which the user chooses a passphrase, a connection, or writes down a recovery code.

import { createNotice } from "../controls/feedback.js";
import { createFieldset, createForm, createOption, createPassphraseField, createTextField } from "../controls/forms.js";
import { createElement, generateId } from "../dom.js";
import { explainErrors, explainInvalidValue, InputError } from "../errors.js";
import { translate } from "../i18n.js";
import { callMethod, ErrorCode } from "../rpc.js";
import { store } from "../store.js";

/** @import {ShowStep} from "../controls/surfaces.js" */

const TOR_ADDRESS = "127.0.0.1:9050";

/**
 * The user may have written these down, so going back or retrying shows the same ones until they are used.
 * @type {{passphrase?: string, recovery_code?: string}}
 */
const unusedSecrets = {};

/**
 * @param {keyof typeof unusedSecrets} kind
 * @returns {Promise<string>}
 */
async function getUnusedSecret(kind) {
  const secrets = await callMethod("app.generate_secrets");
  return (unusedSecrets[kind] ??= secrets[kind]);
}

export function discardUnusedSecrets() {
  unusedSecrets.passphrase = unusedSecrets.recovery_code = undefined;
}

/** Returns the fields for a new passphrase, with a generated suggestion. `readValue` refuses a guessable one. */
export async function createNewPassphraseFields() {
  const suggestion = await getUnusedSecret("passphrase");
  const passphrase = createPassphraseField(translate("passphrase.new"));
  const repetition = createPassphraseField(translate("passphrase.repeat"));
  const suggestionElement = createElement(
    "div",
    { class: "suggestion" },
    createElement("span", { class: "hint" }, translate("passphrase.suggestion")),
    createElement("strong", { class: "code", dir: "ltr", lang: "en" }, suggestion),
  );
  const readValue = async () => {
    const { value } = passphrase.input;
    const explainGuessable = explainInvalidValue(passphrase.input, "passphrase.guessable", { hidesDetail: true });
    await callMethod("app.check", { new_passphrase: value }).catch(explainGuessable);
    if (value !== repetition.input.value) throw new InputError(translate("passphrase.different"), repetition.input);
    return value;
  };
  return { elements: [suggestionElement, passphrase.element, repetition.element], readValue };
}

/**
 * Returns the choice between a direct connection and a proxy. `readValue` returns the proxy's address, or null.
 * @param {string | null} [currentAddress]
 */
export function createConnectionFields(currentAddress) {
  const { fixed_proxy } = store.app;
  if (fixed_proxy) {
    const element = createNotice({
      level: "info",
      icon: "globe",
      text: translate("proxy.fixed", { address: fixed_proxy }),
    });
    return { element, readValue: async () => null };
  }
  const common = /** @type {const} */ ({ type: "radio", name: generateId() });
  const direct = createOption(translate("proxy.direct"), {
    ...common,
    isChecked: !currentAddress,
    hint: translate("proxy.directHint"),
  });
  const proxied = createOption(translate("proxy.proxied"), {
    ...common,
    isChecked: !!currentAddress,
    hint: translate("proxy.proxiedHint"),
  });
  const address = createTextField(translate("proxy.address"), {
    value: currentAddress ?? TOR_ADDRESS,
    isCode: true,
    hint: translate("proxy.addressHint"),
  });
  const element = createFieldset(translate("proxy.title"), direct.element, proxied.element, address.element);
  const updateVisibility = () => (address.element.hidden = direct.input.checked);
  element.addEventListener("change", updateVisibility);
  updateVisibility();
  const readValue = async () => {
    const proxy = direct.input.checked ? null : address.input.value.trim();
    await callMethod("app.check", { proxy }).catch(
      explainInvalidValue(address.input, "proxy.invalid", { hidesDetail: true }),
    );
    return proxy;
  };
  return { element, readValue };
}

/** @param {{isOptional?: boolean, hint?: string}} [options] */
export function createVoucherField({ isOptional, hint = translate("voucher.hint") } = {}) {
  const label = translate(isOptional ? "voucher.optionalLabel" : "voucher.label");
  const { element, input } = createTextField(label, { isCode: true, isOptional, hint });
  const readValue = async () => {
    const voucher = input.value.trim() || null;
    await callMethod("app.check", { voucher }).catch(explainInvalidValue(input, "voucher.invalid"));
    return voucher;
  };
  /** @type {(error: unknown) => Promise<never>} */
  const explainRefusal = async (error) => {
    // No notification reports the first connection, so the stored status can precede it.
    const status = await callMethod("status").catch(() => store.status);
    return explainErrors(input, {
      [ErrorCode.VOUCHER_REQUIRED]: "voucher.refused",
      [ErrorCode.NETWORK]: status?.is_connected ? "voucher.issuerDown" : "error.network",
    })(error);
  };
  /**
   * Like `readValue`, and asks the issuer. It changes nothing.
   * @param {boolean} isForLink Whether strangers will be able to spend it.
   */
  const checkValue = async (isForLink) => {
    const code = await readValue();
    if (code && !(await callMethod("voucher.check", { code, is_for_link: isForLink }).catch(explainRefusal)))
      throw new InputError(translate("voucher.isOwn"), input);
    return code;
  };
  return { element, input, readValue, checkValue, explainRefusal };
}

export function createRecoveryCodeField() {
  const { element, input } = createTextField(translate("recoveryCode.label"), {
    isCode: true,
    rowCount: 3,
    hint: translate("recoveryCode.hint"),
  });
  const readValue = async () => {
    await callMethod("app.check", { recovery_code: input.value }).catch(
      explainInvalidValue(input, "recoveryCode.invalid"),
    );
    return input.value;
  };
  return { element, input, readValue };
}

/**
 * Shows a new recovery code, and calls `useCode` once the user has typed it back. So no code takes effect unrecorded.
 * @param {ShowStep} showStep
 * @param {(code: string, showProgress: (label: string) => void) => Promise<unknown>} useCode
 * @param {{goBack?: () => void, position?: [number, number]}} [navigation]
 */
export async function showRecoveryCodeSteps(showStep, useCode, navigation) {
  const code = await getUnusedSecret("recovery_code");
  const words = code.split(" ");
  const showCode = () => {
    const items = words.map((word) => createElement("li", {}, word));
    const form = createForm({
      content: [
        createElement("ol", { class: "recovery-words code", dir: "ltr", lang: "en" }, items),
        createNotice({ level: "warning", text: translate("recoveryCode.warning") }),
        createElement("p", { class: "hint" }, translate("recoveryCode.conditions")),
      ],
      submitLabel: translate("recoveryCode.written"),
      submit: showCheck,
    });
    showStep({
      ...navigation,
      title: translate("recoveryCode.title"),
      text: translate("recoveryCode.text"),
      content: [form],
    });
  };
  const showCheck = () => {
    const field = createRecoveryCodeField();
    const submit = (/** @type {(label: string) => void} */ showProgress) => {
      const typedWords = field.input.value.toLowerCase().match(/\p{L}+/gu) ?? [];
      const index = words.findIndex((word, index) => word !== typedWords[index]);
      if (index >= 0) throw new InputError(translate("recoveryCode.wrongWord", { number: index + 1 }), field.input);
      return useCode(code, showProgress);
    };
    const form = createForm({ content: [field.element], submitLabel: translate("common.continue"), submit });
    showStep({
      ...navigation,
      title: translate("recoveryCode.checkTitle"),
      text: translate("recoveryCode.checkText"),
      content: [form],
      goBack: showCode,
    });
  };
  showCode();
}
