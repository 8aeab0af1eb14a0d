// `gatehouse forget`, and the name of the one sealing key that holds all of a buyer's details.

import { statSync, writeFileSync } from "node:fs";
import { Fingerprints } from "./fingerprints.ts";
import { destroyKeys, hasKeyFile, lostKeys, type Field } from "./keyring.ts";
import { Ledger, type Due } from "./ledger.ts";
import { Provider } from "./provider.ts";
import type { Deployed, Tess } from "./tess.ts";

/** How much of the holder's key a person's name has, in hex digits. */
const HOLDER_DIGITS = 32;

/**
 * The person for a buyer who has no key yet. One folder may serve events of one id on several tenants or networks, and a restore
 * gives a lost buyer's number to the next to join. None of those may share a key. Before protocol version 20 it had no holder.
 */
export function personOf({ terms, cell }: Deployed, buyer: number, holder: string): string {
  return `${terms.id}/${buyer}@${terms.site.network}/${cell}/${holder.slice(0, HOLDER_DIGITS)}`;
}

/** The inverse of {@link personOf}, if the person is of this event. */
export function partsOf(
  { terms, cell }: Deployed,
  person = "",
): { buyer: number; holder?: string } | undefined {
  const [, id, buyer, place, holder] = /^([^/]+)\/(\d+)@([^/]+\/[^/]+)(?:\/(\w+))?$/.exec(person) ?? [];
  const isOurs = id === terms.id && place === `${terms.site.network}/${cell}`;
  return isOurs ? { buyer: Number(buyer), holder } : undefined;
}

/** When `forget` last ran for the buyer in this folder. Details that were given before then must not be sealed under a new key. */
export function forgottenMs(tess: Tess, id: string, buyer: number): number {
  return statSync(tess.fileOf(id, `forgot-${buyer}`), { throwIfNoEntry: false })?.mtimeMs ?? -Infinity;
}

/** What erasing one buyer destroys. */
interface Erasure {
  buyer: number;
  persons: Set<string>;
  fields: (Field | null)[];
}

/** Returns for each buyer whether it removed a key, and none was missing. It can be run again after any failure. */
export async function forget(
  tess: Tess,
  event: Deployed,
  buyers: number[],
  provider: string,
): Promise<boolean[]> {
  const persons = (await tess.run<{ person?: string }>("sealing", "list")).flatMap((it) => it.person ?? []);
  const [erasures, results] = [[] as Erasure[], [] as boolean[]];
  for (const buyer of buyers) erasures.push(await plan(tess, event, buyer, persons, provider));
  await requireNobodyElse(tess, event.terms.id, erasures);
  const undestroyed = new Set(erasures.flatMap((it) => [...it.persons]));
  for (const it of erasures) results.push(await erase(tess, event.terms.id, it, undestroyed));
  return results;
}

async function plan(
  tess: Tess,
  event: Deployed,
  buyer: number,
  persons: string[],
  provider: string,
): Promise<Erasure> {
  const { id } = event.terms;
  const account = await tess.read<{ holder: string } | null>(id, "accounts", buyer);
  if (!account) throw new Error(`there is no buyer ${id}/${buyer}`);
  const [contact, card] = await Promise.all(
    ["contacts", "cards"].map((map) => tess.read<Field | null>(id, map, buyer)),
  );
  const charges = await tess.read<[string, Omit<Due, "id"> & { order: number[]; card: Field }][]>(
    id,
    "charges",
  );
  const open = charges.flatMap(([entry, it]) => (it.order[0] === buyer ? { ...it, id: entry } : []));
  const own = new Set([
    ...(await namedByCards(tess, id, buyer, persons)),
    ...persons.filter((it) => partsOf(event, it)?.buyer === buyer || it === contact?.person),
    ...(await ofLostAccounts(tess, event, persons, [
      account.holder.slice(0, HOLDER_DIGITS),
      partsOf(event, contact?.person)?.holder,
    ])),
  ]);
  await requireNoUnheardPayment(id, open, provider);
  return { buyer, persons: own, fields: [contact, card, ...open.map((it) => it.card)] };
}

/** The keys of accounts that these devices had before a restore, under other numbers. Copies of the lost chain have their details. */
async function ofLostAccounts(
  tess: Tess,
  event: Deployed,
  persons: string[],
  holders: (string | undefined)[],
): Promise<string[]> {
  const lost: string[] = [];
  for (const person of persons) {
    const parts = partsOf(event, person);
    if (!parts?.holder || !holders.includes(parts.holder)) continue;
    // A device can hand its account over, and then open another.
    const contact = await tess.read<Field | null>(event.terms.id, "contacts", parts.buyer);
    if (contact?.person !== person) lost.push(person);
  }
  return lost;
}

/** Before protocol version 18, a restore could leave one buyer's details under the key of another. */
async function requireNobodyElse(tess: Tess, id: string, erasures: Erasure[]): Promise<void> {
  const [buyers, doomed] = [
    erasures.map((it) => it.buyer),
    new Set(erasures.flatMap((it) => [...it.persons])),
  ];
  const others: string[] = [];
  for await (const [buyer, { person = "" }] of tess.entries<number, Field>(id, "contacts"))
    if (doomed.has(person) && !buyers.includes(buyer)) others.push(`${id}/${buyer}`);
  if (others.length)
    throw new Error(
      `nothing was erased, because a restore has left the details of ${others.join(" and ")} under the same key. To erase those too, name them as well. They keep their tickets, and must give a card again to buy more`,
    );
}

async function erase(
  tess: Tess,
  id: string,
  { buyer, persons, fields }: Erasure,
  undestroyed: Set<string>,
): Promise<boolean> {
  // A key that is missing here may be in the server's folder, where it still opens the details.
  const hasAll = lostKeys(tess, fields).every((key) => hasKeyFile(tess, key));
  // Its page must learn of it, but a cell that cannot be told is no reason to keep the details.
  await tess.call(id, "note_erasure", buyer).catch(({ message }: Error) => {
    console.error(
      `the page of ${id}/${buyer} will go on showing the card, until this is run again: ${message}`,
    );
  });
  writeFileSync(tess.fileOf(id, `forgot-${buyer}`), `${new Date().toISOString()}\n`, { flush: true });
  for (const person of persons)
    if (undestroyed.delete(person)) await tess.run("sealing", "destroy", "--confirm", "--", person);
  // These are in no list, and a backup may bring them back.
  const lost = lostKeys(tess, fields);
  await destroyKeys(tess, lost);
  return hasAll && persons.size + lost.length > 0;
}

/** Such a charge will be posted again, and a provider may refuse a repeat that lacks the card. */
async function requireNoUnheardPayment(id: string, open: Due[], provider: string): Promise<void> {
  if (!open.length) return;
  try {
    const ledger = new Ledger(await new Provider(provider).ledger(id));
    if (open.some((due) => ledger.hasCharge(due) === "perhaps"))
      throw new Error(
        "the provider may have taken the money. Run this again once that is settled, as `gatehouse report` says",
      );
    if (open.some((due) => ledger.hasCharge(due) === "yes"))
      throw new Error(
        "the provider has taken the money. Let `gatehouse serve` settle it, and run this again",
      );
  } catch (error) {
    throw new Error(
      `nothing was erased, because the charge ${open.map((it) => it.reference).join(" or ")} is open: ${(error as Error).message}`,
    );
  }
}

/** Before protocol version 14 a key was named by a card's plain hash, so a buyer may have one for each card. */
async function namedByCards(tess: Tess, id: string, buyer: number, persons: string[]): Promise<string[]> {
  const hashIn = (person: string): string => person.slice(id.length + 1);
  const named = persons.filter((it) => it.startsWith(`${id}/`) && /^[0-9a-f]{32}$/.test(hashIn(it)));
  if (!named.length) return [];
  const [fingerprints, buyers] = [new Fingerprints(tess, id), new Map<string, number>()];
  for await (const [fingerprint, owner] of tess.entries<string, number>(id, "fingerprints"))
    buyers.set(fingerprint, owner);
  return named.filter(
    (it) => (buyers.get(fingerprints.keyed(hashIn(it))) ?? buyers.get(hashIn(it))) === buyer,
  );
}
