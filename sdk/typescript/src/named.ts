// From the name of a family's member to its cell.

import { blake3 } from "@noble/hashes/blake3.js";
import { Reader } from "./borsh.ts";
import { join } from "./bytes.ts";
import type { Client, WaitOptions } from "./client.ts";
import { keys, only } from "./keys.ts";
import type { CellId } from "./network.ts";

/** What one subnet shows of a name. It has no `home` if it does not have the family. */
interface Answer {
  subnet: number;
  home?: number;
  cell?: CellId;
}

/** Rule `family.one-home`. */
export function homeOf(subnets: number[], name: string): number {
  return subnets[new Reader(blake3(join(name))).u32() % subnets.length];
}

/** Finds members for one client. It remembers each family's subnets, so that a name usually costs one read. */
export class Names {
  readonly #subnets = new Map<string, number[]>();

  constructor(private readonly client: Client) {}

  async find(
    tenant: number,
    family: string,
    name: string,
    options: WaitOptions,
  ): Promise<CellId | undefined> {
    const ask = (subnet: number) => this.#ask(subnet, tenant, family, name, options);
    const known = this.#subnets.get(`${tenant}/${family}`);
    let answer = known && (await ask(homeOf(known, name)));
    // The family may have been deleted and made anew since. Any subnet that has it tells which one decides.
    if (answer?.home === undefined)
      answer = await firstWithHome(this.client.network.subnets.map((_, it) => ask(it)));
    if (answer?.home === undefined) return undefined;
    return (answer.home === answer.subnet ? answer : await ask(answer.home)).cell;
  }

  async #ask(
    subnet: number,
    tenant: number,
    family: string,
    name: string,
    options: WaitOptions,
  ): Promise<Answer> {
    const ranges = [keys.family(tenant, family), keys.member(tenant, family, name)].map(only);
    const { pages } = await this.client.read(subnet, ranges, options);
    const [terms, member] = pages.map(({ entries: [entry] }) => entry && new Reader(entry.value));
    if (!terms) return { subnet };
    const subnets = terms.list(() => terms.u16());
    this.#subnets.set(`${tenant}/${family}`, subnets);
    return { subnet, home: homeOf(subnets, name), cell: member && { subnet, tenant, number: member.u32() } };
  }
}

/** A subnet that does not answer might have the family, so its error stands unless another has it. */
async function firstWithHome(answers: Promise<Answer>[]): Promise<Answer | undefined> {
  try {
    return await Promise.any(
      answers.map(async (it) => ((await it).home === undefined ? Promise.reject() : it)),
    );
  } catch {
    await Promise.all(answers);
    return undefined;
  }
}
