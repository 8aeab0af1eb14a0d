// From the name of a family's member to its cell.
//
// **`fresh.names`.** `named` cannot mark its result as stale, so both a member and "there is none" take a
// fresh proof.

import { blake3 } from "@noble/hashes/blake3.js";
import { firstFound, hasSubnet, readRows } from "./added-subnets.ts";
import { Reader } from "./borsh.ts";
import { join } from "./bytes.ts";
import type { Client, WaitOptions } from "./client.ts";
import { keys } from "./keys.ts";
import type { CellId } from "./network.ts";

/** The bit of the count of a family's subnets which says that its earlier lists follow its creators. */
const HAS_EARLIER = 2 ** 31;
const MODULE_HASH_BYTES = 32;
const CELL_ID_BYTES = 8;

/** What a subnet that has the family shows of a name. */
interface Answer {
  /** The name's home by each of the family's lists, oldest first. */
  homes: number[];
  cell?: CellId;
  suspectsRestore: boolean;
}

type Ask = (subnet: number) => Promise<Answer | undefined>;

/** Rule `family.one-home`. */
export function homeOf(subnets: number[], name: string): number {
  return subnets[new Reader(blake3(join(name))).u32() % subnets.length];
}

function listsOf(family: Reader): number[][] {
  const count = family.u32();
  const subnets = Array.from({ length: count % HAS_EARLIER }, () => family.u16());
  if (count < HAS_EARLIER) return [subnets];
  family.take(MODULE_HASH_BYTES);
  family.list(() => family.take(CELL_ID_BYTES));
  return [...family.list(() => family.list(() => family.u16())), subnets];
}

/** Follows the path that a request for the name would take. It gives nothing if the path's end is not certain. */
async function follow(first: number, ask: Ask): Promise<{ cell?: CellId } | undefined> {
  for (let list = 0, home = first; ; home = (await ask(home))!.homes[++list]) {
    const answer = await ask(home);
    if (answer?.cell) return answer;
    if (answer?.homes[0] !== first) return undefined;
    if (list + 1 >= answer.homes.length) return answer.suspectsRestore ? undefined : answer;
  }
}

/** Finds members for one client. It remembers each family's lists, so that a name usually costs one round trip. */
export class Names {
  readonly #lists = new Map<string, number[][]>();

  constructor(private readonly client: Client) {}

  async find(
    tenant: number,
    family: string,
    name: string,
    options: WaitOptions,
  ): Promise<CellId | undefined> {
    const answers = new Map<number, Promise<Answer | undefined>>();
    const ask: Ask = (subnet) => {
      const answer = answers.get(subnet) ?? this.#ask(subnet, tenant, family, name, options);
      answers.set(subnet, answer);
      return answer;
    };
    const memberAt = async (subnet: number) => (await ask(subnet))?.cell;
    // A name has one cell, so whichever home shows it decides, and the others may be down.
    const atHomes = (homes: number[]) =>
      firstFound([follow(homes[0], ask), ...homes.map(async (it) => (await memberAt(it)) && ask(it))]);
    const known = this.#lists.get(`${tenant}/${family}`);
    const remembered = known && (await atHomes(known.map((list) => homeOf(list, name))));
    if (remembered) return remembered.cell;
    // The family may have been deleted and made anew since. Any subnet that has it tells which ones decide.
    let answer: Answer | undefined;
    for (let asked = 0; !answer && (await hasSubnet(this.client, asked, options));) {
      const subnets = [...this.client.network.subnets.keys()].slice(asked);
      answer = await firstFound(subnets.map(ask));
      asked += subnets.length;
    }
    if (!answer) return undefined;
    const found = await atHomes(answer.homes);
    if (found) return found.cell;
    // The subnets' copies of the family differ, or one has been restored, so all are asked.
    await hasSubnet(this.client, Infinity, options);
    return firstFound(this.client.network.subnets.map((_, subnet) => memberAt(subnet)));
  }

  async #ask(
    subnet: number,
    tenant: number,
    family: string,
    name: string,
    options: WaitOptions,
  ): Promise<Answer | undefined> {
    const rowKeys = [keys.family(tenant, family), keys.member(tenant, family, name), keys.suspectedRestore()];
    const { rows } = await readRows(this.client, subnet, rowKeys, { ...options, mustBeFresh: true });
    const [terms, member, suspicion] = rows;
    if (!terms) return undefined;
    const lists = listsOf(terms);
    this.#lists.set(`${tenant}/${family}`, lists);
    return {
      homes: lists.map((list) => homeOf(list, name)),
      cell: member && { subnet, tenant, number: member.u32() },
      suspectsRestore: suspicion !== undefined,
    };
  }
}
