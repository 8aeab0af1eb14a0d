// `gatehouse serve`: the pages, the office's requests, and the bridge.

import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import { Cell, Client, fromHex, parseCell, passIssuer } from "@tessellate/client";
import express, { type ErrorRequestHandler } from "express";
import { EventCell } from "../shared/event-cell.ts";
import type { Welcome } from "../shared/session.ts";
import { HEADERS, jsonRoute, sendError, sendJson } from "./api.ts";
import { Bridge } from "./bridge.ts";
import { networkOf } from "./deploy.ts";
import { EventProof } from "./event-proof.ts";
import type { EventFile } from "./event-schema.ts";
import { Fingerprints } from "./fingerprints.ts";
import { Lookups } from "./lookups.ts";
import { Office } from "./office.ts";
import { requireThisRelease } from "./orders.ts";
import { pageFiles } from "./page-files.ts";
import { givePass } from "./passes.ts";
import { Provider } from "./provider.ts";
import { ProviderAddresses } from "./provider-change.ts";
import { Reader } from "./reader.ts";
import { RefundRelay } from "./refund-relay.ts";
import { readSecretKey, type Deployed, type Tess } from "./tess.ts";
import { UnclearCharges } from "./unclear-charges.ts";

/** Together these leave the bridge room to report payments, however many strangers ask. */
const AT_ONCE = { enrolments: 1024, signIns: 64, passes: 1024 };
const BACKLOG = 4096;

export interface ServeOptions {
  listen?: string;
  sameProvider?: boolean;
  payments?: boolean;
}

export async function serve(
  tess: Tess,
  event: EventFile,
  { listen: address, sameProvider = false, payments = true }: ServeOptions,
): Promise<void> {
  const { id } = event.terms;
  // As a container's first process, it would otherwise ignore these. Nothing is lost by stopping at once.
  for (const signal of ["SIGTERM", "SIGINT"]) process.on(signal, () => process.exit());
  const deployed = await (payments ? tess.deployed(id) : tess.find(id));
  if (deployed.terms.site.origin !== event.site)
    throw new Error("this event has not been deployed for this site. Run `gatehouse deploy` first");
  await requireThisRelease(tess, id);

  const [{ cell, module }, network, bridge] = [deployed, networkOf(tess), new Bridge(tess, id)];
  const provider =
    payments || (await tess.isOffice(deployed.terms)) ? new Provider(event.provider) : undefined;
  if (provider && payments) await carryPayments(tess, deployed, bridge, provider, sameProvider);
  const office = provider && new Office(tess, deployed, new Fingerprints(tess, id), bridge, provider);
  const issuerKey = readSecretKey(tess.issuerKeyFile);
  const issuePass = await passIssuer(issuerKey, { network, tenant: parseCell(cell).tenant });
  const reader = new Reader(
    () => new Cell(new Client(network), parseCell(cell), EventCell, { module: fromHex(module) }),
    () => bridge.restartAfterRestore(),
  );
  if (payments) void reader.followForEver();
  const lookups = new Lookups(reader);
  const needOffice = (): Office => {
    if (office) return office;
    throw new Error("this folder lacks the event's keys. Send joins and sign-ins to the one that has them");
  };

  const welcome = (): Welcome => ({
    network,
    origin_network: deployed.terms.site.network,
    cell,
    module,
    card_page: `${event.provider}/card`,
    time_ms: Date.now(),
  });
  const proof = new EventProof(reader, HEADERS);
  const routes = new Map<string, RequestListener>([
    ["GET /api/event", (_, response) => void proof.send(response)],
    ["GET /api/welcome", (_, response) => sendJson(response, 200, welcome())],
    ["POST /api/enrol", jsonRoute(AT_ONCE.enrolments, async (body) => needOffice().enrol(body))],
    ["POST /api/sign-in", jsonRoute(AT_ONCE.signIns, async (body) => needOffice().signIn(body))],
    ["POST /api/pass", jsonRoute(AT_ONCE.passes, (body) => givePass(lookups, issuePass, body))],
  ]);

  const pages = express().disable("x-powered-by").disable("etag");
  const onError: ErrorRequestHandler = (error, request, response, _next) =>
    sendError(request, response, error);
  pages.use((_, response, next) => (response.set(HEADERS), next()));
  pages.use(pageFiles(), onError);
  const route: RequestListener = (request, response) => {
    const [method, path] = [request.method === "HEAD" ? "GET" : request.method, request.url!.split("?", 1)];
    (routes.get(`${method} ${path}`) ?? pages)(request, response);
  };
  const local = await listen(route, address ?? `127.0.0.1:${new URL(event.site).port || 7480}`);
  console.log(`Serving on ${local}. Buyers go to ${event.site}, and gate staff to ${event.site}/gate`);
}

async function carryPayments(
  tess: Tess,
  { terms: { id } }: Deployed,
  bridge: Bridge,
  provider: Provider,
  isSame: boolean,
): Promise<void> {
  const refundRelay = await new RefundRelay(tess, id, provider).listen();
  await new ProviderAddresses(tess, id).change(provider.url, isSame, () =>
    bridge.start(provider, refundRelay),
  );
  void new UnclearCharges(tess, id, bridge, provider).settleForEver();
}

export async function listen(app: RequestListener, address: string): Promise<string> {
  const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(address) ?? [];
  if (!host) throw new Error(`\`${address}\` is no address to listen on, such as 127.0.0.1:7480`);
  await once(createServer(app).listen({ host, port: Number(port), backlog: BACKLOG }), "listening");
  return address;
}
