// From the name of a family's member to its cell.

import { blake3 } from "@noble/hashes/blake3.js";
import { firstFound, hasSubnet, readRows } from "./added-subnets.ts";
import { Reader } from "./borsh.ts";
import { join } from "./bytes.ts";
import type { Client, WaitOptions } from "./client.ts";
import { keys } from "./keys.ts";
import type { CellId } from "./network.ts";

/** What a subnet that has the family shows of a name. */
interface Answer {
  subnet: number;
  home: number;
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
    for (let asked = 0; !answer && (await hasSubnet(this.client, asked, options));) {
      const subnets = [...this.client.network.subnets.keys()].slice(asked);
      answer = await firstFound(subnets.map(ask));
      asked += subnets.length;
    }
    if (!answer) return undefined;
    const atHome = answer.home === answer.subnet ? answer : await ask(answer.home);
    if (atHome?.home === answer.home) return atHome.cell;
    // The subnets' copies of the family differ, so any that takes itself for the home decides.
    await hasSubnet(this.client, Infinity, options);
    return firstFound(this.client.network.subnets.map(async (_, subnet) => (await ask(subnet))?.cell));
  }

  async #ask(
    subnet: number,
    tenant: number,
    family: string,
    name: string,
    options: WaitOptions,
  ): Promise<Answer | undefined> {
    const rowKeys = [keys.family(tenant, family), keys.member(tenant, family, name)];
    const { rows } = await readRows(this.client, subnet, rowKeys, { ...options, mustBeFresh: true });
    const [terms, member] = rows;
    if (!terms) return undefined;
    const subnets = terms.list(() => terms.u16());
    this.#subnets.set(`${tenant}/${family}`, subnets);
    return { subnet, home: homeOf(subnets, name), cell: member && { subnet, tenant, number: member.u32() } };
  }
}
