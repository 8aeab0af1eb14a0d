import { integerOf, isNullable, isUnit, plainName, type Declaration, type Type } from "./interface.ts";

const PLAIN_TYPES = new Map([
  ["bool", "boolean"],
  ["string", "string"],
  ["raw", "Uint8Array"],
  ["f32", "number"],
  ["f64", "number"],
]);

/**
 * The text of a TypeScript module that exports `name`: a cell's interface, ready for `new Cell(client, id, name)`.
 *
 * Anyone may have written the declarations. Of their text, only names reach the output, as plain words or in `literal`.
 */
export function generateTypes(name: string, described: Declaration[]): string {
  if (!isWord(name)) throw new TypeError(`${literal(name)} cannot be the name of an interface`);
  const declarations = described.map(checkedDeclaration);
  const members = (kind: Declaration["kind"]) =>
    declarations
      .filter((declared) => declared.kind === kind)
      .map((declared) => ({ ...declared, name: plainName(declared) }))
      .map(({ kind: _kind, named: _named, name, ...types }) => {
        const fields = Object.entries<Type>(types).map(
          ([field, type]) => `      ${field}: ${typeText(type)};\n`,
        );
        return `    ${property(name)}: {\n${fields.join("")}    };\n`;
      })
      .join("");
  return `// Made by tess-types from the cell's module. Do not edit.

import type { Described } from "@tessellate/client";

export interface ${name} {
  calls: {\n${members("call")}  };
  values: {\n${members("value")}  };
  maps: {\n${members("map")}  };
}

export const ${name}: Described<${name}> = [
${declarations.map((declared) => `  ${literal(declared)},\n`).join("")}];
`;
}

/** A copy that has only the fields which this file knows, each of the shape that `Declaration` gives it. */
function checkedDeclaration(declared: Declaration): Declaration {
  if (declared.named) {
    const { named, ...plain } = declared;
    const other = { ...named, kind: plain.kind, name: plain.name, named: undefined };
    const { kind: _kind, name: _name, ...types } = checkedDeclaration(other as Declaration);
    return { ...checkedDeclaration(plain), named: types } as Declaration;
  }
  const name = checkedName(declared.name);
  switch (declared.kind) {
    case "call": {
      const [args, reply, refusal] = [declared.args, declared.reply, declared.refusal].map(checkedType);
      return { kind: "call", name, args, reply, refusal };
    }
    case "value":
      return { kind: "value", name, value: checkedType(declared.value) };
    case "map":
      return { kind: "map", name, key: checkedType(declared.key), value: checkedType(declared.value) };
    default:
      return malformed(declared);
  }
}

function checkedType(type: Type): Type {
  if (typeof type === "string") return integerOf(type) || PLAIN_TYPES.has(type) ? type : malformed(type);
  const named = (members: [string, Type][]) =>
    members.map(([name, member]): [string, Type] => [checkedName(name), checkedType(member)]);
  if ("option" in type) return { option: checkedType(type.option) };
  if ("tuple" in type) return { tuple: type.tuple.map(checkedType) };
  if ("struct" in type) return { struct: named(type.struct) };
  if ("enum" in type) return { enum: named(type.enum) };
  if ("list" in type) return { list: checkedType(type.list) };
  if (!Number.isSafeInteger(type.array?.[1])) return malformed(type);
  return { array: [checkedType(type.array[0]), type.array[1]] };
}

function checkedName(name: unknown): string {
  return typeof name === "string" ? name : malformed(name);
}

function malformed(part: unknown): never {
  throw new TypeError(`the module's interface is malformed at ${literal(part ?? null)}`);
}

/** JSON in printable ASCII, so that no compiler, page or terminal can find the end of a line or a script in it. */
function literal(value: unknown): string {
  const escape = (character: string) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return JSON.stringify(value).replace(/[^ -~]|</g, escape);
}

function isWord(name: string): boolean {
  return /^[a-z_]\w*$/i.test(name);
}

function property(name: string): string {
  return isWord(name) ? name : literal(name);
}

function typeText(type: Type): string {
  if (typeof type === "string") {
    if ((integerOf(type)?.width ?? 0) > 4) return "bigint";
    return PLAIN_TYPES.get(type) ?? "number";
  }
  if ("option" in type) {
    const within = typeText(type.option);
    return isNullable(type.option)
      ? `import("@tessellate/client").Present<${within}> | null`
      : `${within} | null`;
  }
  if ("tuple" in type) return isUnit(type) ? "null" : `[${type.tuple.map(typeText).join(", ")}]`;
  if ("struct" in type) {
    return `{ ${type.struct.map(([name, field]) => `${property(name)}: ${typeText(field)}`).join("; ")} }`;
  }
  if ("enum" in type) {
    const variants = type.enum.map((variant) =>
      isUnit(variant[1]) ? literal(variant[0]) : typeText({ struct: [variant] }),
    );
    return variants.join(" | ") || "never";
  }
  const element = "list" in type ? type.list : type.array[0];
  return element === "u8" ? "Uint8Array" : `Array<${typeText(element)}>`;
}
