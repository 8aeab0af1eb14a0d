// `gatehouse report`: a line for each ticket that was paid for, and how the sums compare with the provider's.

import { stringify } from "csv-stringify/sync";
import {
  decimal,
  money,
  msOf,
  rowAndSeat,
  type Contact,
  type Section,
  type Terms,
  type Ticket,
} from "../shared/event.ts";
import { lostKeys, type Field } from "./keyring.ts";
import { Ledger } from "./ledger.ts";
import { readDoubts } from "./open-payments.ts";
import { readOrders, requireThisRelease } from "./orders.ts";
import type { Provider } from "./provider.ts";
import { reconcile } from "./reconcile.ts";
import type { Json, Tess } from "./tess.ts";
import { awaitVerdicts, unfinished } from "./unfinished.ts";

const COLUMNS =
  "ticket,ordered,name,email,section,row,seat,state,currency,charged,refunded,admitted,gate,reference".split(
    ",",
  );

/** Where a formula could begin. A spreadsheet may split at `;` or at tabs, and then takes our quotes for part of a cell. */
const FORMULA = /(?<=^|[;\t\r\n])(?=[\s"]*[-=+@－＝＋＠])/g;

export interface Report {
  csv: string;
  summary: string;
  agrees: boolean;
  /** Whether all money that should have moved has. */
  isFinished: boolean;
}

export async function report(tess: Tess, id: string, provider: Provider): Promise<Report> {
  await requireThisRelease(tess, id);
  const overdue = await awaitVerdicts(tess, id);
  const before = new Ledger(await provider.ledger(id));
  const orders = await readOrders(tess, id);
  const [after, doubts, isCancelled, terms, sections] = await Promise.all([
    provider.ledger(id).then((it) => new Ledger(it)),
    readDoubts(tess, id, overdue, before, orders),
    tess.read(id, "cancelled").then(Boolean),
    tess.read<Terms>(id, "terms"),
    tess.read<[number, Section][]>(id, "sections").then((it) => new Map(it)),
  ]);
  const contacts = new Map<number, Field<Contact>>();
  for await (const [buyer, it] of tess.entries<number, Field<Contact>>(id, "contacts"))
    contacts.set(buyer, it);
  for (const [buyer, { error }] of contacts)
    if (error) throw new Error(`cannot open the details of ${id}/${buyer}: ${error}`);
  const lost = lostKeys(tess, [...contacts.values()]);
  if (lost.length)
    throw new Error(
      `keys to buyers' details are missing from ${tess.options.dir}/sealing: ${lost.length}. Run this in the folder that \`gatehouse serve\` uses. If this is that folder, restore them, or if they are lost, run \`gatehouse deploy --replace-keys\``,
    );

  const rows = orders
    .filter((order) => order.payment === "Paid")
    .flatMap((order) => {
      const [section, contact] = [sections.get(order.section)!, contacts.get(order.key[0])?.value];
      return order.tickets.map((ticket, index) => [
        ...[`${order.name}/${index}`, utc(order.time_us), contact?.name, contact?.email, section.name],
        ...(rowAndSeat(section, ticket.seat) ?? [null, null]),
        ...[stateOf(ticket, isCancelled), terms.currency],
        ...[order.price, ticket.refund === "Refunded" ? order.price : 0].map((it) => decimal(it, terms)),
        ...[ticket.admission && utc(ticket.admission.time_us), ticket.admission?.gate],
        after.withEntry("charge", order.charge.id)?.reference ?? order.charge.reference,
      ]);
    });
  const cast = { string: (text: string): string => text.replace(FORMULA, "'") };
  // Spreadsheets need the mark to read UTF-8.
  const csv = stringify([COLUMNS, ...rows], { bom: true, cast, quoted_match: /[;\t]/ });

  const { charged, refunded, underWay, differences } = reconcile(terms, orders, before, after);
  const toDo = unfinished(terms, isCancelled, orders, overdue, doubts);
  const summary = [
    `${rows.length} tickets sold for ${money(charged, terms)}, less ${money(refunded, terms)} refunded, is ${money(charged - refunded, terms)}.`,
    ...(underWay ? [`Payments still under way, and not counted: ${underWay}.`] : []),
    ...(differences.length ? ["The provider DISAGREES:", ...differences.map((it) => `  ${it}`)] : []),
    ...(toDo.length ? ["NOT FINISHED:", ...toDo.map((it) => `  ${it}`)] : []),
    ...(differences.length || toDo.length ? [] : ["The provider agrees on every payment."]),
  ];
  return { csv, summary: summary.join("\n"), agrees: !differences.length, isFinished: !toDo.length };
}

function stateOf({ refund, admission }: Json<Ticket>, isCancelled: boolean): string {
  if (refund)
    return { Pending: "refund under way", Refunded: "refunded", Rejected: "refund rejected" }[refund];
  if (isCancelled) return "refund due";
  return admission ? "admitted" : "valid";
}

function utc(timeUs: number): string {
  return new Date(msOf(timeUs)).toISOString();
}
