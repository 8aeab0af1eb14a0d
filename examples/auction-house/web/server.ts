// The house's own server. It serves the page, lets people join, and takes the bridge's invoices. It has no state and no key.

import { readFileSync } from "node:fs";
import { parsePost } from "@tessellate/client";
import express from "express";

const [BRIDGE_PORT, SITE_PORT, WEBHOOK_PORT] = [7470, 7471, 7472];
const origin = `http://localhost:${SITE_PORT}`;
const network: { id: string } = JSON.parse(readFileSync(".tess/network.json", "utf8"));
const authorization = `Bearer ${readFileSync(".tess/bridge.token", "utf8").trim()}`;

async function bridge<T>(path: string, args?: object): Promise<{ cell: string; value: T }> {
  const request = { method: args ? "POST" : "GET", headers: { authorization }, body: JSON.stringify(args) };
  const response = await fetch(`http://127.0.0.1:${BRIDGE_PORT}/${path}`, request);
  const answer = await response.json();
  // A 202 is no verdict: the call has only begun.
  if (response.status !== 200)
    throw new Error(answer.error ?? JSON.stringify(answer.value ?? answer.verdict));
  return answer;
}

// Passkeys name the house's first network, so that stays when the house moves.
const { value: earlier } = await bridge<{ network: string } | null>("read/house/site");
const { cell } = await bridge("call/house/set_site", {
  site: { network: earlier?.network ?? network.id, origin },
});

const site = express().use(express.json(), express.static(`${import.meta.dirname}/dist`));
site.use((_, response, next) => (response.set("Cache-Control", "no-store"), next()));
site.get("/house.json", (_, response) => response.json({ network, cell, timeMs: Date.now() }));
// Anyone may join. A real house would first check the address, or a card.
site.post("/join", async ({ body: { name, holder, email } }, response) => {
  if (!/^[a-z0-9]{1,20}$/.test(name) || !/^\S{1,64}@\S{1,190}$/.test(email))
    return response.status(400).send("Give a name of small letters and digits, and an e-mail address.");
  await bridge("call/house/join", { name, holder, email: { person: name, value: email } }).then(
    () => response.end(),
    (error: Error) => response.status(409).type("text").send(error.message),
  );
});

interface Invoice {
  to: { value?: string };
  lot: string;
  pence: number | string;
}

// It has a port of its own, which visitors cannot reach. A real one would pass the key on to a provider of mail.
const [webhook, sent] = [
  express().use(express.text({ type: "application/json" })),
  new Set<string | undefined>(),
];
webhook.post("/invoice", (request, response) => {
  const [key, { to, lot, pence }] = [request.get("idempotency-key"), parsePost<Invoice>(request.body).value];
  // The buyer's address has been erased.
  if (!to.value) return response.sendStatus(410);
  if (!sent.has(key)) console.log(`Invoice: ${JSON.stringify({ to: to.value, lot, pence })}`);
  sent.add(key);
  response.end();
});

webhook.listen(WEBHOOK_PORT, "127.0.0.1");
site.listen(SITE_PORT, "127.0.0.1").on("listening", () => console.log(`The auction house is at ${origin}`));
