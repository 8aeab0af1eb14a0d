// Reads an `event.toml`, and names the line of each mistake.

import { readFileSync, statSync } from "node:fs";
import { getStaticTOMLValue, ParseError, parseTOML, type AST } from "toml-eslint-parser";
import type { z } from "zod";
import { eventSchema, type EventFile } from "./event-schema.ts";

const FILE_BYTES_MAX = 256 * 1024;

export interface ReadEvent extends EventFile {
  /** Words a mistake that only the running event can find, as one of the file's. */
  mistake(path: PropertyKey[], message: string): string;
}

export function readEvent(file: string): ReadEvent {
  const tree = parse(file);
  const lines = new Map<string, number>();
  visit(tree.body[0], [], lines);
  const lineOf = (path: PropertyKey[]): number =>
    lines.get(path.join(".")) ?? (path.length ? lineOf(path.slice(0, -1)) : 1);
  const mistake = (path: PropertyKey[], message: string): string =>
    `${file}:${lineOf(path)}: \`${path.findLast((it) => typeof it === "string")}\` ${message}`;
  const describe = (issue: z.core.$ZodIssue): string[] =>
    issue.code === "unrecognized_keys"
      ? issue.keys.map((key) => mistake([...issue.path, key], "is no setting here"))
      : [mistake(issue.path, lines.has(issue.path.join(".")) ? issue.message : "is missing")];

  const { data, error } = eventSchema.safeParse(getStaticTOMLValue(tree));
  if (error) throw new Error(error.issues.flatMap(describe).join("\n"));
  return { ...data, mistake };
}

function parse(file: string): AST.TOMLProgram {
  if (statSync(file).size > FILE_BYTES_MAX)
    throw new Error(`${file} is larger than ${FILE_BYTES_MAX / 1024} KiB`);
  let text = "";
  try {
    text = new TextDecoder("utf-8", { fatal: true }).decode(readFileSync(file));
    return parseTOML(text, { tomlVersion: "1.1" });
  } catch (error) {
    if (!(error instanceof ParseError)) throw new Error(`${file}: ${(error as Error).message}`);
    // A no-break space or a curly quote looks right in an editor.
    const code = /^[^\n -~]/u.exec(text.slice(error.index).replace(/^\r\n/, "\n"))?.[0].codePointAt(0);
    const found = code === undefined ? "" : ` (found U+${code.toString(16).toUpperCase().padStart(4, "0")})`;
    throw new Error(
      `${file}:${error.lineNumber}: this is not TOML, at column ${error.column + 1}: ${error.message}${found}`,
    );
  }
}

/** Notes each setting's line. It also turns floats and dates back into their text, since a float loses digits and a `Date` takes this machine's zone. */
function visit(node: AST.TOMLNode, path: PropertyKey[], lines: Map<string, number>): void {
  if (node.type === "TOMLTable") path = node.resolvedKey;
  for (let length = path.length; length > 0 && !lines.has(path.slice(0, length).join(".")); length--)
    lines.set(path.slice(0, length).join("."), node.loc.start.line);

  if (node.type === "TOMLKeyValue") visit(node.value, [...path, ...getStaticTOMLValue(node.key)], lines);
  else if (node.type === "TOMLArray")
    node.elements.forEach((it, index) => visit(it, [...path, index], lines));
  else if ("body" in node) node.body.forEach((it) => visit(it, path, lines));
  else if ("datetime" in node) Object.assign(node, { value: node.datetime });
  else if (node.type === "TOMLValue" && node.kind === "float") Object.assign(node, { value: node.number });
}
