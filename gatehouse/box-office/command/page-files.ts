// The pages' files, compressed once and kept in memory.

import { createHash } from "node:crypto";
import { readdirSync, readFileSync } from "node:fs";
import { extname, resolve } from "node:path";
import { promisify } from "node:util";
import { brotliCompress, gzip } from "node:zlib";
import type { RequestHandler } from "express";

const FOLDERS = ["../public", "../dist/pages"];
const COMPRESSORS = {
  br: promisify(brotliCompress),
  gzip: promisify(gzip),
  identity: async (it: Buffer) => it,
};

type Encoding = keyof typeof COMPRESSORS;

/**
 * A page names its scripts and styles in a folder whose name is the hash of all files, so any cache may keep those for good.
 * Every other path is checked before each use, since an upgrade changes what is there.
 */
export function pageFiles(): RequestHandler {
  const files = new Map<string, Buffer>();
  for (const folder of FOLDERS.map((it) => resolve(import.meta.dirname, it)))
    for (const name of readdirSync(folder).sort()) files.set(name, readFileSync(resolve(folder, name)));
  const hash = createHash("sha256").update(Buffer.concat([...files.values()]));
  const version = hash.digest("hex").slice(0, 16);
  const encoded = new Map<string, Promise<Buffer>>();
  for (const [name, plain] of files) {
    const named = (text: string): string => text.replace(/"([\w-]+\.(?:js|css))"/g, `"/${version}/$1"`);
    if (extname(name) === ".html") files.set(name, Buffer.from(named(plain.toString())));
  }

  return async (request, response, next) => {
    const isVersioned = request.path.startsWith(`/${version}/`);
    const path = request.path.slice(isVersioned ? version.length + 2 : 1);
    // Each card form has its own path to which the provider returns.
    const name = [path, `${path}.html`, /^(card-[^/]+)?$/.test(path) && "index.html"].find(
      (it) => it && files.has(it),
    );
    if (!name || !["GET", "HEAD"].includes(request.method)) return next();
    const encoding = (Object.keys(COMPRESSORS).find((it) => request.acceptsEncodings(it)) ??
      "identity") as Encoding;
    const key = `${name} ${encoding}`;
    if (!encoded.has(key)) encoded.set(key, COMPRESSORS[encoding](files.get(name)!));
    const body = await encoded.get(key);
    response.type(name).vary("Accept-Encoding");
    response.set("Cache-Control", isVersioned ? "public, max-age=31536000, immutable" : "no-cache");
    response.set("ETag", `"${version}-${encoding}"`);
    if (encoding !== "identity") response.set("Content-Encoding", encoding);
    response.send(body);
  };
}
