// Runs the test files of the arguments, or all, beside one local network.

import { spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";

import { startProgram } from "./programs.js";

const directory = fs.mkdtempSync(path.join(os.tmpdir(), "gullwing-app-"));
const allFiles = fs.readdirSync("test").filter((name) => name.endsWith(".test.js"));
const files = process.argv.length > 2 ? process.argv.slice(2) : allFiles.map((name) => `test/${name}`);
const network = startProgram(["localnet", "start", "--dir", `${directory}/network`, "--relays", "24"]);
try {
  await network.readLine();
  const nodeArguments = ["--test", "--test-concurrency=8", "--test-reporter=spec", ...files];
  const tests = spawn(process.execPath, nodeArguments, {
    stdio: "inherit",
    env: { ...process.env, TEST_DIRECTORY: directory },
  });
  process.exitCode = (await once(tests, "exit"))[0] ?? 1;
} finally {
  await network.stop();
  fs.rmSync(directory, { recursive: true, force: true });
}
