// The wording of failures.

import { translate } from "./i18n.js";
import { ErrorCode, RpcError } from "./rpc.js";

/** @import {StringKey} from "./i18n.js" */

/** @type {Record<number, StringKey>} */
const EXPLANATIONS = {
  [ErrorCode.INVALID_PARAMETERS]: "error.invalid",
  [ErrorCode.INVALID_VALUE]: "error.invalid",
  [ErrorCode.NOT_FOUND]: "error.notFound",
  [ErrorCode.ALREADY_EXISTS]: "error.alreadyExists",
  [ErrorCode.INVALID_STATE]: "error.invalidState",
  [ErrorCode.VOUCHER_REQUIRED]: "error.voucherRequired",
  [ErrorCode.NETWORK]: "error.network",
  [ErrorCode.STORAGE]: "error.storage",
  [ErrorCode.INCORRECT_PASSPHRASE]: "error.incorrectPassphrase",
  [ErrorCode.LOCKED]: "error.locked",
  [ErrorCode.DISCONNECTED]: "error.disconnected",
};

/** A failure whose message is translated, and which may concern one input of a form. */
export class InputError extends Error {
  /**
   * @param {string} message
   * @param {HTMLElement} [input]
   * @param {string} [detail] The program's own message, in English.
   */
  constructor(message, input, detail) {
    super(message);
    this.input = input;
    this.detail = detail;
  }
}

/**
 * Returns a handler for `catch` that rewords the errors with the codes in `explanations`.
 * @param {HTMLElement | undefined} input
 * @param {Record<number, StringKey>} explanations
 * @param {{hidesDetail?: boolean}} [options]
 * @returns {(error: unknown) => never}
 */
export function explainErrors(input, explanations, { hidesDetail } = {}) {
  return (error) => {
    if (!(error instanceof RpcError && error.code in explanations)) throw error;
    throw new InputError(translate(explanations[error.code]), input, hidesDetail ? undefined : getDetail(error));
  };
}

/**
 * Like `explainErrors`, for a value that the program has refused.
 * @param {HTMLElement | undefined} input
 * @param {StringKey} key
 * @param {{hidesDetail?: boolean}} [options]
 */
export function explainInvalidValue(input, key, options) {
  return explainErrors(input, { [ErrorCode.INVALID_PARAMETERS]: key, [ErrorCode.INVALID_VALUE]: key }, options);
}

/** @param {HTMLElement} input */
export function explainIncorrectPassphrase(input) {
  return explainErrors(input, { [ErrorCode.INCORRECT_PASSPHRASE]: "error.incorrectPassphrase" }, { hidesDetail: true });
}

/** @param {unknown} error */
function getDetail(error) {
  return (error instanceof Error ? error.message : String(error)).replace(/^invalid params: /, "");
}

/** @param {unknown} error */
export function convertError(error) {
  if (error instanceof InputError) return error;
  const key = error instanceof RpcError ? EXPLANATIONS[error.code] : undefined;
  return new InputError(translate(key ?? "error.unexpected"), undefined, getDetail(error));
}
