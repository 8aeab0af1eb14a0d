import { join, resolve } from "node:path";

export const ROOT = resolve(import.meta.dirname, "../../..");
export const TESS = join(
  process.env.TESS_BINARIES ?? resolve(ROOT, process.env.CARGO_TARGET_DIR ?? "target", "debug"),
  "tess",
);
