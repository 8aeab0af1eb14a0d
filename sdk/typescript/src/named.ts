// From the name of a family's member to its cell.
//
// **`fresh.names`.** `named` cannot mark its result as stale, so both a member and "there is none" take a
// fresh proof.

import { blake3 } from "@noble/hashes/blake3.js";
import { firstFound, hasSubnet, readRows } from "./added-subnets.ts";
import { Reader } from "./borsh.ts";
import { join } from "./bytes.ts";
import type { Client, WaitOptions } from "./client.ts";
import { TwoCells } from "./errors.ts";
import { keys } from "./keys.ts";
import type { CellId } from "./network.ts";

/** The bit of the count of a family's subnets which says that its earlier lists follow its creators. */
const HAS_EARLIER = 2 ** 31;
const MODULE_HASH_BYTES = 32;
const CELL_ID_BYTES = 8;
/** The row of a family that is closed because a name may lead to two cells. */
const CLOSED_FOR_NAMES = 1;
/** Rule `family.two-cells`. How long a silent subnet holds up an answer. */
const SILENCE_MAX_MS = 1000;

/** What a subnet that has the family shows of a name. */
interface Answer {
  /** The name's home by each of the family's lists, oldest first. */
  homes: number[];
  cell?: CellId;
  mayLackLists: boolean;
  mayHaveTwoCells: boolean;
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
    if (list + 1 >= answer.homes.length) return answer.mayLackLists ? undefined : answer;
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
    const [answers, heard] = [new Map<number, Promise<Answer | undefined>>(), new Array<Answer>()];
    const askAnew: Ask = async (subnet) => {
      const answer = await this.#ask(subnet, tenant, family, name, options);
      if (answer) heard.push(answer);
      return answer;
    };
    const ask: Ask = (subnet) => {
      const answer = answers.get(subnet) ?? askAnew(subnet);
      answers.set(subnet, answer);
      return answer;
    };
    await this.#search(`${tenant}/${family}`, name, ask, options);
    await new Promise((resolve) => {
      const timer = setTimeout(resolve, SILENCE_MAX_MS);
      void Promise.allSettled(answers.values()).then(() => resolve(clearTimeout(timer)));
    });
    if (heard.some((it) => it.mayHaveTwoCells)) await Promise.all(await this.#askAll(ask, options));
    const cells = heard.flatMap((it) => it.cell ?? []);
    if (cells.length > 1) throw new TwoCells(cells);
    return cells[0];
  }

  async #askAll<T>(ask: (subnet: number) => Promise<T>, options: WaitOptions): Promise<Promise<T>[]> {
    await hasSubnet(this.client, Infinity, options);
    return this.client.network.subnets.map((_, subnet) => ask(subnet));
  }

  /** Asks until a subnet has shown the member, or it is certain that none has it. */
  async #search(family: string, name: string, ask: Ask, options: WaitOptions): Promise<void> {
    const memberAt = async (subnet: number) => (await ask(subnet))?.cell;
    // Once a home has shown the member, the others may be down.
    const atHomes = (homes: number[]) =>
      firstFound([follow(homes[0], ask), ...homes.map(async (it) => (await memberAt(it)) && ask(it))]);
    const known = this.#lists.get(family);
    if (known && (await atHomes(known.map((list) => homeOf(list, name))))) return;
    // The family may have been deleted and made anew since. Any subnet that has it tells which ones decide.
    let answer: Answer | undefined;
    for (let asked = 0; !answer && (await hasSubnet(this.client, asked, options));) {
      const subnets = [...this.client.network.subnets.keys()].slice(asked);
      answer = await firstFound(subnets.map(ask));
      asked += subnets.length;
    }
    if (!answer || (await atHomes(answer.homes))) return;
    // The subnets' copies of the family differ, or one has been restored, so all are asked.
    await firstFound(await this.#askAll(memberAt, options));
  }

  async #ask(
    subnet: number,
    tenant: number,
    family: string,
    name: string,
    options: WaitOptions,
  ): Promise<Answer | undefined> {
    const rowKeys = [
      keys.family(tenant, family),
      keys.member(tenant, family, name),
      keys.suspectedRestore(),
      keys.closedFamily(tenant, family),
    ];
    const { rows } = await readRows(this.client, subnet, rowKeys, { ...options, mustBeFresh: true });
    const [terms, member, suspicion, closed] = rows;
    if (!terms) return undefined;
    const lists = listsOf(terms);
    // A restored subnet may have lost the later lists.
    if (lists.length >= (this.#lists.get(`${tenant}/${family}`)?.length ?? 0))
      this.#lists.set(`${tenant}/${family}`, lists);
    return {
      homes: lists.map((list) => homeOf(list, name)),
      cell: member && { subnet, tenant, number: member.u32() },
      mayLackLists: suspicion !== undefined || closed !== undefined,
      mayHaveTwoCells: closed?.u8() === CLOSED_FOR_NAMES,
    };
  }
}
