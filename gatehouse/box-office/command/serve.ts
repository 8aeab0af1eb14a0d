// `gatehouse serve`: the pages, the office's requests, and the bridge.

import { once } from "node:events";
import { createServer, type RequestListener, type ServerResponse } from "node:http";
import { resolve } from "node:path";
import { parseCell, passIssuer } from "@tessellate/client";
import express, { type ErrorRequestHandler, type RequestHandler } from "express";
import { ZodError } from "zod";
import type { Welcome } from "../shared/session.ts";
import { Bridge, Refused } from "./bridge.ts";
import { networkOf } from "./deploy.ts";
import type { EventFile } from "./event-schema.ts";
import { Fingerprints } from "./fingerprints.ts";
import { Office } from "./office.ts";
import { requireThisRelease } from "./orders.ts";
import { Provider } from "./provider.ts";
import { ProviderAddresses } from "./provider-change.ts";
import { RefundRelay } from "./refund-relay.ts";
import { readSecretKey, type Tess } from "./tess.ts";
import { UnclearCharges } from "./unclear-charges.ts";

/** Together these leave the bridge room to report payments, however many strangers ask. */
const AT_ONCE = { enrolments: 1024, signIns: 64, passes: 1024 };
const BACKLOG = 4096;
const HEADERS = {
  "Cache-Control": "no-store",
  "Content-Security-Policy":
    "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; img-src data:; connect-src * data:; frame-ancestors 'none'",
  "Referrer-Policy": "no-referrer",
  "X-Content-Type-Options": "nosniff",
};

export interface ServeOptions {
  listen?: string;
  sameProvider?: boolean;
}

export async function serve(
  tess: Tess,
  event: EventFile,
  { listen: address, sameProvider = false }: ServeOptions,
): Promise<void> {
  const [{ id }, provider] = [event.terms, new Provider(event.provider)];
  const deployed = await tess.deployed(id);
  if (deployed.terms.site.origin !== event.site)
    throw new Error("this event has not been deployed for this site. Run `gatehouse deploy` first");
  await requireThisRelease(tess, id);

  const [{ cell, module }, network, bridge] = [deployed, networkOf(tess), new Bridge(tess, id)];
  const refundRelay = await new RefundRelay(tess, id, provider).listen();
  await new ProviderAddresses(tess, id).change(provider.url, sameProvider, () =>
    bridge.start(provider, refundRelay),
  );
  void new UnclearCharges(tess, id, bridge, provider).settleForEver();
  const issuerKey = readSecretKey(tess.issuerKeyFile);
  const issuePass = await passIssuer(issuerKey, { network, tenant: parseCell(cell).tenant });
  const office = new Office(tess, deployed, new Fingerprints(tess, id), issuePass, bridge, provider);

  const app = express().disable("x-powered-by").disable("etag");
  app.use((_, response, next) => (response.set(HEADERS), next()));
  app.use("/api", express.json({ limit: "16kb" }));
  app.get("/api/welcome", (_, response) => {
    const welcome: Welcome = {
      network,
      origin_network: deployed.terms.site.network,
      cell,
      module,
      card_page: `${provider.url}/card`,
      time_ms: Date.now(),
    };
    response.json(welcome);
  });
  app.post(
    "/api/enrol",
    limited(AT_ONCE.enrolments, (body) => office.enrol(body)),
  );
  app.post(
    "/api/sign-in",
    limited(AT_ONCE.signIns, (body) => office.signIn(body)),
  );
  app.post(
    "/api/pass",
    limited(AT_ONCE.passes, (body) => office.pass(body)),
  );
  // Each card form has its own path to which the provider returns.
  app.get("/card-:form", (request, _, next) => ((request.url = "/index.html"), next()));
  // A file may be kept, but is checked before each use, since an upgrade changes it.
  const setHeaders = (response: ServerResponse): void => void response.setHeader("Cache-Control", "no-cache");
  for (const folder of ["../public", "../dist/pages"])
    app.use(express.static(resolve(import.meta.dirname, folder), { extensions: ["html"], setHeaders }));
  app.use(answerError);

  const local = await listen(app, address ?? `127.0.0.1:${new URL(event.site).port || 7480}`);
  console.log(`Serving on ${local}. Buyers go to ${event.site}, and gate staff to ${event.site}/gate`);
}

export async function listen(app: RequestListener, address: string): Promise<string> {
  const [, host, port] = /^\[?(.+?)\]?:(\d+)$/.exec(address) ?? [];
  if (!host) throw new Error(`\`${address}\` is no address to listen on, such as 127.0.0.1:7480`);
  await once(createServer(app).listen({ host, port: Number(port), backlog: BACKLOG }), "listening");
  return address;
}

function limited(most: number, answer: (body: unknown) => Promise<object>): RequestHandler {
  let underWay = 0;
  return async (request, response) => {
    if (underWay >= most) return void response.status(503).json({ error: "The box office is busy." });
    underWay++;
    response.json(await answer(request.body).finally(() => underWay--));
  };
}

const answerError: ErrorRequestHandler = (error: Error & { status?: number }, request, response, _next) => {
  if (error instanceof ZodError) return void response.status(400).json({ error: error.issues[0].message });
  const status = error instanceof Refused ? 403 : (error.status ?? 503);
  if (status >= 500) console.error(`${request.path}: ${error.message}`);
  response
    .status(status)
    .json({ error: status < 500 ? error.message : "The box office cannot do that just now." });
};
