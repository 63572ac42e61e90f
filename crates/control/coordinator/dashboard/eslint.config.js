import js from "@eslint/js";

// The type checker reports undefined names, and knows the globals of browsers and Node.js.
export default [js.configs.recommended, { rules: { "no-undef": "off" } }];
