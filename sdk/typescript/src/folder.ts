import {
  closeSync,
  existsSync,
  fsyncSync,
  mkdirSync,
  openSync,
  readFileSync,
  renameSync,
  writeFileSync,
} from "node:fs";
import { dirname, join } from "node:path";
import type { Store } from "./memory.ts";

/** A store for Node.js, with a file for each key. One program may use it at a time. */
export function folder(path: string): Store {
  mkdirSync(path, { recursive: true });
  syncFolder(dirname(path));
  return {
    getItem: (key) => (existsSync(join(path, key)) ? readFileSync(join(path, key), "utf8") : null),
    setItem(key, value) {
      // By way of a synced draft, so that a crash leaves the old value or the new.
      const draft = join(path, `${key}.draft`);
      writeFileSync(draft, value, { flush: true });
      renameSync(draft, join(path, key));
      syncFolder(path);
    },
  };
}

/** A new name may be lost in a power cut until its folder is synced. Windows cannot sync one. */
function syncFolder(path: string): void {
  if (process.platform === "win32") return;
  const descriptor = openSync(path, "r");
  try {
    fsyncSync(descriptor);
  } finally {
    closeSync(descriptor);
  }
}
