// Compiles the verifier to the bytecode that the `coreguard` binary embeds. With --check, it fails if
// the committed bytecode differs.

import { readFileSync, writeFileSync } from "node:fs";

import solc from "solc";

const SOURCE_PATH = "src/FinalityVerifier.sol";
const OUTPUT_PATH = "../crates/evm/src/FinalityVerifier.hex";

function readImport(path) {
  return {
    contents: readFileSync(path.startsWith("src/") ? path : `node_modules/${path}`, "utf8"),
  };
}

const input = {
  language: "Solidity",
  sources: { [SOURCE_PATH]: { content: readImport(SOURCE_PATH).contents } },
  settings: {
    evmVersion: "prague",
    viaIR: true,
    optimizer: { enabled: true, runs: 100_000 },
    // Otherwise an edit of a comment would change the bytecode.
    metadata: { bytecodeHash: "none" },
    outputSelection: { [SOURCE_PATH]: { FinalityVerifier: ["evm.bytecode.object"] } },
  },
};
const output = JSON.parse(solc.compile(JSON.stringify(input), { import: readImport }));
// Warnings are errors in this project's own sources.
const errors = (output.errors ?? []).filter(
  (error) => error.severity === "error" || !error.sourceLocation?.file.startsWith("solady/"),
);
if (errors.length > 0) {
  throw new Error(errors.map((error) => error.formattedMessage).join(""));
}
const bytecode = `${output.contracts[SOURCE_PATH].FinalityVerifier.evm.bytecode.object}\n`;
if (!process.argv.includes("--check")) {
  writeFileSync(OUTPUT_PATH, bytecode);
} else if (readFileSync(OUTPUT_PATH, "utf8") !== bytecode) {
  throw new Error(`${OUTPUT_PATH} does not match the sources; run npm run build`);
}
