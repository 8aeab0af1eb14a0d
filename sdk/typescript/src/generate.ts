import { integerOf, isUnit, type Declaration, type Type } from "./interface.ts";

/** The text of a TypeScript module that exports `name`: a cell's interface, ready for `new Cell(client, id, name)`. */
export function generateTypes(name: string, declarations: Declaration[]): string {
  const members = (kind: Declaration["kind"]) =>
    declarations
      .filter((declared) => declared.kind === kind)
      .map(({ kind: _, name, ...types }) => {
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
${declarations.map((declared) => `  ${JSON.stringify(declared)},\n`).join("")}];
`;
}

function property(name: string): string {
  return /^[a-z_]\w*$/i.test(name) ? name : JSON.stringify(name);
}

function typeText(type: Type): string {
  if (typeof type === "string") {
    if ((integerOf(type)?.width ?? 0) > 4) return "bigint";
    return { bool: "boolean", string: "string", raw: "Uint8Array" }[type] ?? "number";
  }
  if ("option" in type) return `${typeText(type.option)} | null`;
  if ("tuple" in type) return isUnit(type) ? "null" : `[${type.tuple.map(typeText).join(", ")}]`;
  if ("struct" in type) {
    return `{ ${type.struct.map(([name, field]) => `${property(name)}: ${typeText(field)}`).join("; ")} }`;
  }
  if ("enum" in type) {
    const variants = type.enum.map((variant) =>
      isUnit(variant[1]) ? JSON.stringify(variant[0]) : typeText({ struct: [variant] }),
    );
    return variants.join(" | ") || "never";
  }
  const element = "list" in type ? type.list : type.array[0];
  return element === "u8" ? "Uint8Array" : `Array<${typeText(element)}>`;
}
