import js from "@eslint/js";
import globals from "globals";

export default [
  js.configs.recommended,
  {
    languageOptions: { globals: globals.browser },
    rules: { eqeqeq: ["error", "smart"], "prefer-const": ["error", { destructuring: "all" }] },
  },
  {
    files: ["src/**"],
    rules: { "no-restricted-globals": ["error", "localStorage", "indexedDB", "caches", "console"] },
  },
  { files: ["test/**"], languageOptions: { globals: globals.node } },
];
