import assert from "node:assert/strict";
import fs from "node:fs";
import { test } from "node:test";

import { ENGLISH } from "../src/locales/en.js";

// tsc checks the converse, that each key in use exists.
test("no string is unused", () => {
  const paths = fs
    .readdirSync("src", { recursive: true })
    .filter((path) => path.endsWith(".js") && !path.startsWith("locales"));
  const source = paths.map((path) => fs.readFileSync(`src/${path}`, "utf8")).join("");
  const computedKeys = /^(state\.|group\.state\.|notice\.(added|removed)$|warning\.(changed|recovered))/;
  assert.deepEqual(
    Object.keys(ENGLISH).filter((key) => !computedKeys.test(key) && !source.includes(`"${key}"`)),
    [],
  );
});
