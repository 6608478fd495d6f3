// The connection to the program that serves this page.

/** The error codes of docs/daemon.md, and the page's own for a closed connection. */
export const ErrorCode = Object.freeze({
  INVALID_PARAMETERS: -32602,
  NOT_FOUND: -32000,
  ALREADY_EXISTS: -32001,
  INVALID_VALUE: -32002,
  INVALID_STATE: -32003,
  VOUCHER_REQUIRED: -32004,
  NETWORK: -32005,
  STORAGE: -32006,
  INCORRECT_PASSPHRASE: -32007,
  LOCKED: -32008,
  DISCONNECTED: 0,
});

const TOKEN_KEY = "session-token";

export class RpcError extends Error {
  /** @param {{code: number, message: string, data?: {id: string}}} error */
  constructor({ code, message, data }) {
    super(message);
    this.code = code;
    /** The message that a failed send has left in the history. */
    this.messageId = data?.id;
  }
}

/** @type {WebSocket | undefined} */
let socket;
let nextId = 1;
/** @type {Map<number, {resolve: (result: any) => void, reject: (error: Error) => void}>} */
const runningCalls = new Map();
/** @type {Set<(method: string, parameters: any) => void>} */
const listeners = new Set();

/**
 * Exchanges the launch code in the URL for the session token, which is all that the page stores.
 * @returns {Promise<string | null>} The token, or null if this tab has none.
 */
export async function getSessionToken() {
  const code = location.hash.slice(1);
  history.replaceState(null, "", "/");
  const response = code ? await fetch("/session", { method: "POST", body: code }) : undefined;
  if (response?.ok) sessionStorage.setItem(TOKEN_KEY, await response.text());
  return sessionStorage.getItem(TOKEN_KEY);
}

/**
 * Resolves when the connection has closed. It never reconnects, because another program may have the port by then.
 * @param {string} token
 * @returns {Promise<void>}
 */
export function runConnection(token) {
  socket = new WebSocket(`ws://${location.host}/rpc`, ["gullwing", token]);
  socket.onmessage = (event) => {
    const { id, result, error, method, params } = JSON.parse(event.data);
    if (method) return listeners.forEach((listener) => listener(method, params));
    const runningCall = runningCalls.get(id);
    runningCalls.delete(id);
    if (error) runningCall?.reject(new RpcError(error));
    else runningCall?.resolve(result);
  };
  return new Promise((resolve) => {
    socket?.addEventListener("close", () => {
      runningCalls.forEach(({ reject }) => reject(createDisconnectionError()));
      runningCalls.clear();
      resolve();
    });
  });
}

function createDisconnectionError() {
  return new RpcError({ code: ErrorCode.DISCONNECTED, message: "the connection to the program is closed" });
}

/**
 * @param {string} method
 * @param {object} [parameters]
 * @returns {Promise<any>}
 */
export function callMethod(method, parameters = {}) {
  return new Promise((resolve, reject) => {
    if (socket?.readyState !== WebSocket.OPEN) return reject(createDisconnectionError());
    const id = nextId++;
    runningCalls.set(id, { resolve, reject });
    // A pasted text can have half of a surrogate pair, which the server cannot decode.
    const repairText = (/** @type {string} */ _, /** @type {unknown} */ value) =>
      typeof value === "string" ? value.toWellFormed() : value;
    socket.send(JSON.stringify({ jsonrpc: "2.0", id, method, params: parameters }, repairText));
  });
}

/**
 * @param {(method: string, parameters: any) => void} listener
 * @returns {() => void} A function that removes `listener`.
 */
export function addNotificationListener(listener) {
  listeners.add(listener);
  return () => listeners.delete(listener);
}

/**
 * @param {unknown} error
 * @param {...number} codes
 * @returns {error is RpcError}
 */
export function hasErrorCode(error, ...codes) {
  return error instanceof RpcError && codes.includes(error.code);
}
