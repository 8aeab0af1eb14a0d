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
import { isNumber, type Store } from "./memory.ts";

/** A store for Node.js, with a file for each key. One program may use it at a time. */
export function folder(path: string): Store {
  mkdirSync(path, { recursive: true });
  syncFolder(dirname(path));
  return {
    getItem: (key) => (existsSync(join(path, key)) ? readFileSync(join(path, key), "utf8") : null),
    setItem(key, value) {
      // By way of a synced draft, so that a crash leaves the old value or the new.
      const draft = join(path, `${key}.draft`);
      try {
        writeFileSync(draft, value, { flush: true });
      } catch (error) {
        if (!isNumber(key) || !existsSync(join(path, key))) throw error;
        return overwriteNumber(join(path, key), value);
      }
      renameSync(draft, join(path, key));
      syncFolder(path);
    },
  };
}

/** For a full disk: the file's one sector is there already. It is first made long enough, so that a crash cannot cut the number short. */
function overwriteNumber(file: string, value: string): void {
  const old = readFileSync(file, "utf8");
  for (const text of [old.padEnd(value.length), value.padEnd(old.length)])
    writeFileSync(file, text, { flag: "r+", flush: true });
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
