// `gatehouse forget`, and the name of the one sealing key that holds all of a buyer's details.

import { Fingerprints } from "./fingerprints.ts";
import type { Deployed, Tess } from "./tess.ts";

/** One folder may serve events of one id on several tenants or networks, and their buyers must not share keys. */
export function personOf({ terms, cell }: Deployed, buyer: number): string {
  return `${terms.id}/${buyer}@${terms.site.network}/${cell}`;
}

/** Returns whether the folder had a key. It can be run again after any failure. */
export async function forget(tess: Tess, event: Deployed, buyer: number): Promise<boolean> {
  const { id } = event.terms;
  if (!(await tess.read(id, "accounts", buyer))) throw new Error(`there is no buyer ${id}/${buyer}`);
  const persons = (await tess.run<{ person: string }>("sealing", "list")).map((it) => it.person);
  const contact = await tess.read<{ person?: string } | null>(id, "contacts", buyer);
  const own = new Set([
    ...(await namedByCards(tess, id, buyer, persons)),
    ...persons.filter((it) => it === personOf(event, buyer) || it === contact?.person),
  ]);
  for (const person of own) await tess.run("sealing", "destroy", "--confirm", "--", person);
  return own.size > 0;
}

/** Before protocol version 14 a key was named by a card's plain hash, so a buyer may have one for each card. */
async function namedByCards(tess: Tess, id: string, buyer: number, persons: string[]): Promise<string[]> {
  const hashIn = (person: string): string => person.slice(id.length + 1);
  const named = persons.filter((it) => it.startsWith(`${id}/`) && /^[0-9a-f]{32}$/.test(hashIn(it)));
  if (!named.length) return [];
  const [fingerprints, buyers] = [
    new Fingerprints(tess, id),
    new Map(await tess.read<[string, number][]>(id, "fingerprints")),
  ];
  return named.filter(
    (it) => (buyers.get(fingerprints.keyed(hashIn(it))) ?? buyers.get(hashIn(it))) === buyer,
  );
}
