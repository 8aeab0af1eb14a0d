// `gatehouse deploy`: creates an event's cell, or gives it new terms.

import { existsSync, mkdirSync, readFileSync, rmSync } from "node:fs";
import { join, resolve } from "node:path";
import type { NetworkFile } from "@tessellate/client";
import type { EventCell } from "../shared/event-cell.ts";
import { capacityOf, money, msOf, when, type Terms } from "../shared/event.ts";
import { toJson } from "../shared/json.ts";
import type { ReadEvent } from "./event-file.ts";
import type { EventFile } from "./event-schema.ts";
import { Fingerprints } from "./fingerprints.ts";
import { destroyKeys, lostKeys, type Field } from "./keyring.ts";
import { ProviderAddresses } from "./provider-change.ts";
import { CELL_PREFIX, type ListedCell, type Tess } from "./tess.ts";

const CELL_CRATE = resolve(import.meta.dirname, "../../cells/event");

type Conflict = EventCell["calls"]["amend"]["refusal"];

export interface DeployOptions {
  subnet?: string;
  replaceKeys?: boolean;
}

export function networkOf(tess: Tess): NetworkFile {
  const file = join(tess.options.dir, "network.json");
  const bytes = readFileSync(file);
  try {
    return JSON.parse(new TextDecoder("utf-8", { fatal: true }).decode(bytes));
  } catch (cause) {
    throw new Error(`${file} is not JSON in UTF-8. If it is in UTF-16, save it as UTF-8.`, { cause });
  }
}

/** What the file was taken to mean. */
export function summary({ terms, sections, site }: EventFile): string {
  const hasPassed = msOf(terms.opens_us) <= Date.now();
  return [
    `${terms.title}, at ${terms.venue}, ${when(terms.starts_us, terms)}`,
    ...sections.map(
      (it) =>
        `  ${it.name}: ${capacityOf(it)} ${"Seated" in it.layout ? "seats" : "standing"} at ${money(it.price, terms)}`,
    ),
    `On sale at ${site} from ${when(terms.opens_us, terms)}${hasPassed ? ", which has passed," : ""} until ${when(terms.closes_us, terms)}`,
    `${terms.buyers_per_minute} buyers a minute, and up to ${terms.tickets_per_buyer} tickets each`,
    terms.refunds_until_us
      ? `Buyers can return tickets until ${when(terms.refunds_until_us, terms)}`
      : "Buyers cannot return tickets",
  ].join("\n");
}

/** It can be run again after any failure. Nothing changes unless the cell builds and takes the terms. */
export async function deploy(
  tess: Tess,
  event: ReadEvent,
  { subnet, replaceKeys }: DeployOptions,
): Promise<string> {
  const [{ id }, cells] = [event.terms, await tess.run<ListedCell>("cells")];
  const [name, isEvent] = [CELL_PREFIX + id, (it: ListedCell) => it.name?.startsWith(CELL_PREFIX)];
  if (cells.length && !cells.some(isEvent))
    throw new Error(
      `Gatehouse requires passes of all who call its tenant, which would shut out the callers of cell ${cells[0].cell}. Give it a tenant of its own, with --tenant`,
    );
  const before = cells.find((it) => it.name === name);
  const earlier = before && (await tess.read<Terms>(id, "terms"));
  const hasKeys = await hasKeysOfAny(tess, before ? [before] : cells.filter(isEvent));
  if (cells.length && !hasKeys && !replaceKeys)
    throw new Error(
      `this tenant's events were deployed from another folder, and new keys would stop their servers. Use that folder's keys in ${tess.secrets}, or if they are lost, add --replace-keys`,
    );

  mkdirSync(tess.secrets, { recursive: true, mode: 0o700 });
  const [issuer, office] = await Promise.all(
    [tess.issuerKeyFile, tess.fileOf(id, "key")].map((file) => tess.withKey(file).publicKey()),
  );
  // Accounts and passkeys name the network on which the event began, wherever it has moved since.
  const network = earlier?.site.network ?? networkOf(tess).id;
  const terms = { ...event.terms, office, site: { network, origin: event.site } };
  const install = async (): Promise<ListedCell> => {
    await tess.run("passes", "require", `--issuer=${issuer}`);
    const place = subnet ? [`--subnet=${subnet}`] : [];
    return (
      await tess.run<ListedCell>(
        "deploy",
        CELL_CRATE,
        `--name=${name}`,
        ...place,
        "--init",
        ...[terms, event.sections].map(toJson),
      )
    )[0];
  };
  if (!before) return `Created ${name}, cell ${(await install()).cell}.`;

  new ProviderAddresses(tess, id).noteIfNone(event.provider);
  const isNewRelease = (await build(tess)) !== before.module;
  const restart = isNewRelease
    ? " This is another release of Gatehouse, so `gatehouse serve` needs a restart."
    : "";
  const unfinished = ({ message }: Error): never => {
    throw new Error(`${message}\nThe terms may have changed. Deploy again to finish.${restart}`);
  };
  const amend = async (buyers_per_minute: number): Promise<void> => {
    const amended = await tess
      .call<Conflict>(id, "amend", { ...terms, buyers_per_minute }, event.sections)
      .catch(unfinished);
    if (amended.verdict === "refused") throw new Error(explainConflict(amended.value, event));
  };
  // Protocol version 13's module would count a new pace from the draw, which takes turns back or lets a crowd in.
  const firstPace = (isNewRelease ? earlier! : terms).buyers_per_minute;
  await amend(firstPace);
  await install()
    .then(() => new Fingerprints(tess, id).rekey())
    .catch(unfinished);
  if (firstPace !== terms.buyers_per_minute) await amend(terms.buyers_per_minute);
  const cancelled = (await tess.read(id, "cancelled")) ? " It stays CANCELLED, and sells nothing." : "";
  return `Updated ${name}, cell ${before.cell}.${cancelled}${restart}${replaceKeys ? await giveUpLostDetails(tess, id) : ""}`;
}

/** A charge would otherwise wait for its card's key for ever, and keep its places. */
async function giveUpLostDetails(tess: Tess, id: string): Promise<string> {
  // A cancelled event has no cards.
  const fields: Field[] = [];
  for (const map of ["cards", "contacts"])
    for await (const [, field] of tess.entries<number, Field>(id, map)) fields.push(field);
  const charges = await tess.read<[string, { card: Field }][]>(id, "charges");
  for (const [, { card }] of charges) fields.push(card);
  // A key that is here and cannot be read may yet be repaired.
  const lost = lostKeys(
    tess,
    fields.filter((it) => !it.error),
  );
  await destroyKeys(tess, lost);
  return lost.length
    ? ` Buyers whose details are lost with their keys, and who must give a card again: ${lost.length}.`
    : "";
}

/** All of a tenant's events share one issuer of passes, so a folder that has an event's own key has the right issuer too. */
async function hasKeysOfAny(tess: Tess, events: ListedCell[]): Promise<boolean> {
  for (const { name } of events)
    if (await tess.isOffice(await tess.read<Terms>(name!.slice(CELL_PREFIX.length), "terms")))
      return existsSync(tess.issuerKeyFile);
  return false;
}

/** Resolves with the module's hash. */
async function build(tess: Tess): Promise<string> {
  const file = join(tess.secrets, `built-${process.pid}.wasm`);
  const [{ module }] = await tess.run<{ module: string }>("build", CELL_CRATE, `--out=${file}`);
  rmSync(file);
  return module;
}

function explainConflict(conflict: Conflict, { mistake }: ReadEvent): string {
  switch (conflict) {
    case "Forbidden":
      return "only the tenant's owner can change this event. Name that key with --key";
    case "Opened":
      return mistake(["sale", "opens"], "cannot change, since the queue has been drawn");
    case "Currency":
      return mistake(["currency"], "cannot change, since buyers have joined");
    case "Site":
      return mistake(["sale", "site"], "cannot change, since buyers' accounts work only there");
    default: {
      const { index, name } = conflict.Section;
      return mistake(
        ["section", index],
        `number ${index + 1} has had orders. It must still be ${JSON.stringify(name)}, with the same seats or with room for all who have tickets`,
      );
    }
  }
}
