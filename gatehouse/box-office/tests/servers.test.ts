// Servers beside the one that carries payments, and what they give to caches.

import assert from "node:assert/strict";
import { once } from "node:events";
import { cpSync, mkdirSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { before, test } from "node:test";
import { brotliDecompressSync, gunzipSync } from "node:zlib";
import { toHex } from "@tessellate/client";
import { request } from "undici";
import { scratch } from "../../../sdk/typescript/tests/network.ts";
import { Bridge } from "../command/bridge.ts";
import { Tess } from "../command/tess.ts";
import { until } from "../drill/crowd.ts";
import { reserveOrigin } from "../drill/ports.ts";
import { Buyer } from "../shared/buyer.ts";
import { eventViews } from "../shared/event-views.ts";
import { explain } from "../shared/event.ts";
import { Session } from "../shared/session.ts";
import { keyring, openSale, organiser, read } from "./sale.ts";

before(openSale);

const at = (site: string, { secretKey } = organiser.device()) =>
  new Buyer(new Session(site, { ...organiser.welcome, time_ms: Date.now() }, secretKey));

test("a page's scripts are compressed, and any cache may keep them until an upgrade renames them", async () => {
  const [, script] = /src="(.+?)"/.exec(await (await fetch(organiser.site)).text())!;
  const get = async (encoding: string, more = {}) => {
    const response = await request(organiser.site + script, {
      headers: { "accept-encoding": encoding, ...more },
    });
    return { ...response, bytes: Buffer.from(await response.body.arrayBuffer()) };
  };

  const [plain, gzip, br] = await Promise.all([get("br;q=0"), get("gzip"), get("gzip, br")]);

  assert.deepEqual([gunzipSync(gzip.bytes), brotliDecompressSync(br.bytes)], [plain.bytes, plain.bytes]);
  assert(br.bytes.length < plain.bytes.length / 3);
  assert.deepEqual(
    [br.headers["cache-control"], br.headers.vary],
    ["public, max-age=31536000, immutable", "Accept-Encoding"],
  );
  assert.equal((await get("br", { "if-none-match": br.headers.etag })).statusCode, 304);
  assert.equal((await fetch(`${organiser.site}/0123456789abcdef/shop.js`)).status, 404);
});

test("a buyer who has joined through a second server is erased by one `forget`", async () => {
  const site = await reserveOrigin();
  const [server, buyer, before] = [await organiser.serveToo(site), at(site), keyring()];
  const number = await buyer.enrol(organiser.verify(buyer, "7001"), { name: "Ann", email: "a@example.org" });
  assert.equal(read("contacts", String(number)).value.name, "Ann");

  await organiser.run("forget", `summer/${number}`, "--confirm");

  assert.deepEqual([read("contacts", String(number)).value, keyring()], [undefined, before]);
  server.kill("SIGTERM");
  assert.deepEqual(await once(server, "exit"), [0, null]);
});

test("buyers who join at once get their own numbers and refusals, and one of them is erased alone", async () => {
  const contactOf = (index: number) => ({ name: `${"语".repeat(90)} ${index}`, email: "a@example.org" });
  const cardOf = (index: number) => `8${index % 59}1`;
  const joins = Array.from({ length: 60 }, (_, index) => {
    const buyer = at(organiser.site);
    return { buyer, setup: organiser.verify(buyer, cardOf(index)), contact: contactOf(index) };
  });

  const endings = await Promise.allSettled(joins.map((it) => it.buyer.enrol(it.setup, it.contact)));

  const refusals = endings.flatMap((it) => (it.status === "rejected" ? it.reason.message : []));
  assert.deepEqual(refusals, [explain("CardUsed")]);
  const numbers = endings.map((it) => (it.status === "fulfilled" ? it.value : undefined));
  await organiser.run("forget", `summer/${numbers[30]}`, "--confirm");
  const contacts = new Map<number, { value?: object }>(read("contacts"));
  for (const [index, number] of numbers.entries())
    if (number !== undefined)
      assert.deepEqual(contacts.get(number)!.value, index === 30 ? undefined : contactOf(index));
});

test("a server with only the issuer's key lets a buyer order while the first is down, and takes no card", async () => {
  const [site, folder, { buyer: joined, number }] = [
    await reserveOrigin(),
    join(scratch, "front"),
    await organiser.join("7002"),
  ];
  mkdirSync(join(folder, "gatehouse"), { recursive: true });
  for (const file of ["network.json", "gatehouse/passes.key"])
    cpSync(join(organiser.place.dir, file), join(folder, file));
  await organiser.killServer();
  await organiser.serveToo(site, `--dir=${folder}`);
  const buyer = at(site, joined.session);
  const { cell } = buyer.session;
  const payment = async () => (await cell.read([cell.entry("orders", [number, 0])])).values[0]?.payment;

  const proof = await fetch(`${site}/api/event`);
  const { values } = await cell.readRelayed(eventViews(cell), new Uint8Array(await proof.arrayBuffer()));
  await buyer.order(0, 1, 4599, [null]);

  assert.deepEqual([values[0]!.id, proof.headers.get("cache-control")], ["summer", "public, max-age=1"]);
  assert.equal(await payment(), "Pending");
  await assert.rejects(at(site).session.needPass(), /no account/);
  assert.equal((await fetch(`${site}/api/enrol`, { method: "POST" })).status, 503);
  await organiser.serve();
  await until("the charge", async () => (await payment()) === "Paid");
});

// Bug 4071.
test("`serve` starts on a copy of its folder that has caught the bridge's store in a change", async () => {
  await organiser.killServer();
  const folder = join(organiser.place.dir, "client", organiser.welcome.network.id);
  const store = join(
    folder,
    readdirSync(folder).find((it) => it.endsWith(".redb"))!,
  );
  writeFileSync(store, readFileSync(store).fill(7, 4096));

  await organiser.serve();

  assert.equal(typeof (await organiser.join("7003")).number, "number");
});

// Bug 4060. The process of the bridge that has gone seems to live on.
test("a server finds the folder's new bridge once the old one refuses its connection", async () => {
  const tess = new Tess({ dir: organiser.place.dir, tenant: "1", tess: organiser.place.tess });
  const [file, bridge] = [tess.fileOf("summer", "bridge"), new Bridge(tess, "summer")];
  const running = readFileSync(file, "utf8");
  writeFileSync(file, JSON.stringify({ ...JSON.parse(running), pid: process.pid, address: "127.0.0.1:1" }));
  await assert.rejects(bridge.read("buyers"), /ECONNREFUSED/);

  writeFileSync(file, running);

  assert.equal((await bridge.read("buyers")).value, read("buyers"));
});

// Bug 4824. The second server has had a join, and has not seen Ann's.
test("a buyer keeps one sealing key on a new device, whichever server takes the card", async () => {
  const [site, contact] = [await reserveOrigin(), { name: "Ann", email: "ann@example.org" }];
  await organiser.serveToo(site);
  const [earlier, phone] = [at(site), at(site)];
  await earlier.enrol(organiser.verify(earlier, "4823"), contact);
  const { number } = await organiser.join("4824");
  await organiser.run("restore", `summer/${number}`, toHex(phone.session.key));
  const before = keyring();

  assert.equal(await phone.enrol(organiser.verify(phone, "4824"), contact), number);

  assert.deepEqual(keyring(), before);
});
