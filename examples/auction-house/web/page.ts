// The auction house's page. It trusts its own server for the network file and the time, and verifies all else.

import {
  approve,
  browserStore,
  Cell,
  Client,
  createPasskey,
  fromHex,
  newSecretKey,
  parseCell,
  toHex,
} from "@tessellate/client";
import type { NetworkFile, Outcome, Tenancy } from "@tessellate/client";
import { html, nothing, render, type TemplateResult } from "lit-html";
import { repeat } from "lit-html/directives/repeat.js";
import { House } from "./cells/house.ts";
import { Lot } from "./cells/lot.ts";

type Listing = House["maps"]["listings"]["value"];
type Shown = Listing & { stop: AbortController; best?: Lot["values"]["best"]["value"]; isStale?: boolean };
type Action = (fields: Record<string, string>) => Promise<Outcome<unknown, unknown> | void>;

const RETRY_MS = 500;

const site: { network: NetworkFile; cell: string; timeMs: number } = await (await fetch("house.json")).json();
const store = await browserStore();
const secretKey = fromHex(await store.save("key", (saved) => saved ?? toHex(newSecretKey())));
const client = new Client(site.network, { secretKey, store, trustedTimeMs: site.timeMs });
const house = new Cell(client, parseCell(site.cell), House);

const lots = new Map<string, Shown>();
const state: { member?: string; status?: string; isStale?: boolean } = {};

/** Passkeys name the network that the cell's `Site` has, even if the house has moved since. */
async function tenancy(): Promise<Tenancy> {
  const { values } = await house.read([house.value("site")]);
  return { network: { id: toHex(values[0]!.network) }, tenant: house.id.tenant };
}

const join: Action = async (fields) => {
  const body = JSON.stringify({ ...fields, holder: toHex(client.publicKey) });
  const response = await fetch("join", {
    method: "POST",
    headers: { "content-type": "application/json" },
    body,
  });
  if (response.status !== 200) throw new Error(await response.text());
};

const addPasskey: Action = async () => {
  const label = state.member!;
  const existing = (await house.read([house.entry("members", label)])).values[0]!.passkeys.keys;
  const passkey = await createPasskey(await tenancy(), {
    account: new TextEncoder().encode(label),
    label,
    existing,
  });
  const approved = existing.length
    ? await approve(
        await tenancy(),
        { Add: passkey },
        { trustedTimeMs: await client.checkedTimeMs(house.id.subnet), allowed: existing },
      )
    : null;
  return house.call("add_passkey", { passkey, approval: approved && approved.approval });
};

const signIn: Action = async () => {
  const [session, where] = [client.publicKey, await tenancy()];
  const trustedTimeMs = await client.checkedTimeMs(house.id.subnet);
  const { approval, account } = await approve(where, { SignIn: session }, { trustedTimeMs });
  return house.call("sign_in", { name: new TextDecoder().decode(account), session, approval });
};

function form(button: string, action: Action, inputs?: TemplateResult): TemplateResult {
  const submit = async (event: SubmitEvent): Promise<void> => {
    event.preventDefault();
    const fields = Object.fromEntries(new FormData(event.target as HTMLFormElement)) as Record<
      string,
      string
    >;
    state.status = "Waiting…";
    draw();
    state.status = await action(fields).then(
      (it) =>
        it?.kind === "refused"
          ? `Refused: ${JSON.stringify(it.refusal)}`
          : it?.kind === "failed"
            ? `Failed: ${it.failure}`
            : "Saved.",
      (error: Error) => error.message,
    );
    draw();
  };
  return html`<form @submit=${submit}>${inputs}<button>${button}</button></form>`;
}

function lotView([lot, { seller, best, isStale }]: [string, Shown]): TemplateResult {
  const amount = html`<input name="pence" type="number" min="1" placeholder="Pence" required />`;
  return html`<article>
    <h2>${lot}</h2>
    <p>
      From ${seller}.
      ${best ? `${best.bidder} has bid ${best.pence}p.` : isStale === undefined ? "Loading…" : "No bids yet."}
      ${isStale ? "That may be out of date." : ""}
    </p>
    ${state.member === seller ? form("Close", () => house.call("close", { lot })) : state.member ? form("Bid", async ({ pence }) => house.call("bid", { lot, pence: BigInt(pence) }), amount) : nothing}
  </article>`;
}

function draw(): void {
  const member = html`<p>You are ${state.member}.</p>
    ${form("Add a passkey", addPasskey)}
    ${form("Sell", ({ lot }) => house.call("open", { lot }), html`<input name="lot" placeholder="Lot" maxlength="64" required />`)}`;
  const details = html`<input name="name" placeholder="Name" required /><input
      name="email"
      type="email"
      placeholder="E-mail"
      required
    />`;
  render(
    html`<h1>Auction house</h1>
      ${state.member ? member : [form("Join", join, details), form("Sign in with a passkey", signIn)]}
      <p role="status">${state.isStale ? "Reconnecting…" : state.status}</p>
      ${repeat(lots, ([name]) => name, lotView)}`,
    document.body,
  );
}

async function follow(name: string, listing: Listing): Promise<void> {
  const [shown, lot] = [{ ...listing, stop: new AbortController() }, new Cell(client, listing.cell, Lot)];
  lots.set(name, shown);
  while (!shown.stop.signal.aborted) {
    // A watch fails if the state that it is shown is from before the lot's creation, or after its deletion.
    // The listing's height cannot rule out the first, since it may be of a network that the house has left.
    await showBids(lot, shown).catch(console.warn);
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}

async function showBids(lot: Cell<Lot>, shown: Shown): Promise<void> {
  for await (const { values, isStale } of lot.watch([lot.value("best")], { signal: shown.stop.signal })) {
    Object.assign(shown, { best: values[0], isStale });
    draw();
  }
}

void Promise.allSettled(client.resume().map(({ outcome }) => outcome));
for await (const { values, isStale } of house.watch([
  house.entry("holders", client.publicKey),
  house.map("listings"),
])) {
  const listings = new Map(values[1]);
  Object.assign(state, { member: values[0], isStale });
  for (const [name, { cell, stop }] of lots)
    if (listings.get(name)?.cell.number !== cell.number && lots.delete(name)) stop.abort();
  for (const [name, listing] of listings) if (!lots.has(name)) void follow(name, listing);
  draw();
}
