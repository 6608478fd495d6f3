// The binary, as a command and as a server.

import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

export const PASSPHRASE = "tundra velvet anchor pickle orbit mosaic";
export const NETWORK_DIRECTORY = `${process.env.TEST_DIRECTORY}/network`;
export const NETWORK_FILE = `${NETWORK_DIRECTORY}/network.toml`;

export function readVoucher() {
  return fs.readFileSync(`${NETWORK_DIRECTORY}/voucher`, "utf8").trim();
}

export function createDirectory() {
  return fs.mkdtempSync(`${process.env.TEST_DIRECTORY}/user-`);
}

/**
 * @param {string[]} programArguments
 * @param {Record<string, string>} [variables]
 */
export function startProgram(programArguments, variables) {
  const options = { stdio: ["ignore", "pipe", "inherit"], env: { ...process.env, ...variables } };
  const child = spawn(process.env.GULLWING, programArguments, options);
  const exitCode = once(child, "exit").then(([code]) => code);
  const lines = createInterface({ input: child.stdout })[Symbol.asyncIterator]();
  const readLine = async () => {
    const { value, done } = await lines.next();
    if (done) throw new Error(`gullwing ${programArguments.join(" ")} exited with ${await exitCode}`);
    return value;
  };
  const sendSignal = (signal) => {
    child.kill(signal);
    return exitCode;
  };
  return { readLine, stop: () => sendSignal("SIGTERM"), kill: () => sendSignal("SIGKILL"), exitCode };
}

/**
 * Returns the records that a command prints for the identity in `directory`.
 * @param {string} directory
 * @param {string[]} commandArguments
 * @param {Record<string, string>} [variables]
 */
export async function runCommand(directory, commandArguments, variables) {
  const env = { ...process.env, GULLWING_PASSPHRASE: PASSPHRASE, ...variables };
  const programArguments = ["--json", "--data-dir", directory, ...commandArguments];
  const { stdout } = await promisify(execFile)(process.env.GULLWING, programArguments, { env, maxBuffer: 1 << 26 });
  return stdout
    .split("\n")
    .filter(Boolean)
    .map((line) => JSON.parse(line));
}

/**
 * Returns a new voucher of the local network.
 * @param {number} tokenCount
 */
export async function createVoucher(tokenCount) {
  const nodes = JSON.parse(fs.readFileSync(`${NETWORK_DIRECTORY}/nodes.json`, "utf8"));
  const issuerDirectory = nodes.find((node) => node.role === "issuer").data_dir;
  return (await runCommand(issuerDirectory, ["issuer", "voucher", "--tokens", String(tokenCount)]))[0].voucher;
}

/**
 * Creates an identity with the command line.
 * @param {{voucher?: string | null, hasRecoveryCode?: boolean}} [options]
 */
export async function createUser({ voucher = readVoucher(), hasRecoveryCode = true } = {}) {
  const directory = createDirectory();
  const run = (...commandArguments) => runCommand(directory, commandArguments);
  await run("init", "--network", NETWORK_FILE, ...(voucher ? ["--voucher", voucher] : []));
  const recoveryCode = hasRecoveryCode ? (await run("recovery", "create"))[0].recovery_code : undefined;
  return { directory, run, recoveryCode, link: (await run("invite"))[0].link };
}

/** Creates two identities that have added each other as Alice and Bob. */
export async function createContacts(aliceOptions) {
  const [alice, bob] = await Promise.all([createUser(aliceOptions), createUser()]);
  await Promise.all([alice.run("contact", "add", "Bob", bob.link), bob.run("contact", "add", "Alice", alice.link)]);
  return { alice, bob };
}

/** Returns the texts of the messages among `records`. */
export function listTexts(records) {
  return records.flatMap((record) => record.text ?? []);
}
