#!/usr/bin/env node
import { readFileSync } from "node:fs";
import { generateTypes, interfaceOf } from "../dist/index.js";

const [name, module] = process.argv.slice(2);
if (!module) {
  console.error(
    "usage: tess-types NAME MODULE.wasm > name.ts\nPrints TypeScript types for a cell's interface.",
  );
  process.exit(2);
}
process.stdout.write(generateTypes(name, interfaceOf(readFileSync(module))));
