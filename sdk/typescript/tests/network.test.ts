import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { Validator } from "@seriousme/openapi-schema-validator";
import { Ajv2020 } from "ajv/dist/2020.js";
import { folder } from "../src/folder.ts";
import {
  Client,
  keys,
  newSecretKey,
  only,
  parseCell,
  Rejected,
  Unanswered,
  urlOf,
  type Cell,
  type Trouble,
} from "../src/index.ts";
import { encodeRead } from "../src/wire.ts";
import { deploy, network, patient, ROOT, scratch } from "./network.ts";

async function add(counter: Cell, n: number): Promise<unknown> {
  const outcome = await counter.call("add", { n }, patient());
  assert.equal(outcome.kind, "replied");
  return outcome.reply;
}

async function count(counter: Cell): Promise<unknown> {
  return (await counter.read([counter.value("count")], patient())).values[0];
}

/** A client whose next request after `betray(how)`, and all later ones to that replica, go to `how` instead. */
function betrayed() {
  const troubles: Trouble[] = [];
  let traitor: { how: typeof fetch; host?: string } | undefined;
  const client = new Client(network, {
    onTrouble: (trouble) => troubles.push(trouble),
    fetch: async (url, init) => {
      if (!traitor) return fetch(url, init);
      const host = new URL(String(url)).host;
      return (traitor.host ??= host) === host ? traitor.how(url, init) : fetch(url, init);
    },
  });
  const lies = () => troubles.filter(({ kind }) => kind === "lied").map(({ detail }) => detail);
  return { client, lies, betray: (how: typeof fetch) => void (traitor = { how }) };
}

/** The answer of some replica that is serving, kept to be given again. */
async function recorded(ranges: Parameters<Client["read"]>[1]): Promise<typeof fetch> {
  const bodies: ArrayBuffer[] = [];
  const recorder = new Client(network, {
    fetch: async (url, init) => {
      const body = await (await fetch(url, init)).arrayBuffer();
      const isProof = new Uint8Array(body)[5] === 1;
      const asked = Buffer.from(init!.body as Uint8Array).subarray(8);
      if (isProof && asked.equals(encodeRead(0, ranges).subarray(8))) bodies.push(body);
      return new Response(body);
    },
  });
  await recorder.read(0, ranges, patient());
  return async () => new Response(bodies[0]);
}

test("calls made together run in the order in which they were made", async () => {
  const counter = (await deploy("counter"))(new Client(network));
  assert.equal(await count(counter), undefined);
  assert.deepEqual(await Promise.all([1, 10, 100, 1000].map((n) => add(counter, n))), [1n, 11n, 111n, 1111n]);
});

test("refusals and maps come back in the cell's own types", async () => {
  const registry = await deploy("registry");
  const [ann, bob] = [registry(new Client(network)), registry(new Client(network))];
  await ann.call("claim", { name: "14C" }, patient());

  const outcome = await bob.call("claim", { name: "14C" }, patient());

  const owner = { Client: ann.client.publicKey };
  assert.deepEqual(outcome.kind === "refused" && outcome.refusal, { Taken: { by: owner } });
  const { values } = await bob.read([bob.map("owners"), bob.entry("owners", "14D")], patient());
  assert.deepEqual(values, [[["14C", owner]], undefined]);
});

test("a map that is too long for one answer is read in pages", async () => {
  const registry = (await deploy("registry"))(new Client(network));
  const names = Array.from({ length: 600 }, (_, i) => String(i).padStart(240, "0"));
  for (let from = 0; from < names.length; from += 100) {
    await Promise.all(
      names.slice(from, from + 100).map((name) => registry.call("claim", { name }, patient())),
    );
  }
  const view = registry.map("owners");

  assert((await registry.client.read(0, [view.range], patient())).pages[0].resume);
  assert.deepEqual(
    (await registry.read([view], patient())).values[0].map(([name]) => name),
    names,
  );
});

test("a call that was never sent is remembered, and runs once, before the next", async () => {
  const counter = await deploy("counter");
  const user = () => ({ secretKey, store: folder(join(scratch, "store")) });
  const [secretKey, crash] = [newSecretKey(), new AbortController()];
  const crashOnCall: typeof fetch = (url, init) => {
    if (String(url).endsWith("/call")) crash.abort();
    return fetch(url, { ...init, signal: crash.signal });
  };
  const before = new Client(network, { ...user(), fetch: crashOnCall });
  await assert.rejects(counter(before).call("add", { n: 1 }, crash), Unanswered);

  const after = new Client(network, user());

  assert(after.seen(0) > 0);
  assert.equal(await add(counter(after), 10), 11n);
  await Promise.all(after.resume(patient()).map(({ outcome }) => outcome));
  assert.deepEqual([after.resume(), await count(counter(after))], [[], 11n]);
});

test("a key that was used on another device carries on from its nonce", async () => {
  const [counter, secretKey] = [await deploy("counter"), newSecretKey()];
  const [here, there] = [new Client(network, { secretKey }), new Client(network, { secretKey })];
  await add(counter(there), 1);
  here.see(0, there.seen(0));
  assert.equal(await add(counter(here), 1), 2n);
});

test("a replica that swallows calls only delays them", async () => {
  const { client, betray } = betrayed();
  const counter = (await deploy("counter"))(client);
  await add(counter, 1);

  betray(() => new Promise(() => {}));

  assert.equal(await add(counter, 1), 2n);
});

test("an old proof, true though it is, is not believed", async () => {
  const { client, betray, lies } = betrayed();
  const counter = (await deploy("counter"))(client);
  const old = await recorded([only(keys.row(counter.id)), counter.value("count").range]);
  await add(counter, 5);

  betray(old);

  assert.equal(await count(counter), 5n);
  assert.match(lies()[0], /older than was asked for/);
});

test("a proof of other keys does not pass for proof of absence", async () => {
  const { client, betray, lies } = betrayed();
  const counter = (await deploy("counter"))(client);
  await add(counter, 5);
  const elsewhere = [only(keys.module(1, new Uint8Array(32)))];
  let evasive;
  do evasive = await recorded(elsewhere);
  while (Buffer.from(await (await evasive("")).arrayBuffer()).readBigUInt64LE(8) < client.seen(0));

  betray(evasive);

  assert.equal(await count(counter), 5n);
  assert.match(lies()[0], /leaves out what was asked for/);
});

test("one replica's rejection does not end a call, but f + 1 do", async () => {
  const { client, betray } = betrayed();
  const counter = (await deploy("counter"))(client);
  await add(counter, 1);

  betray(async () => new Response(Uint8Array.from([1, ...new Uint8Array(32), 0])));

  assert.equal(await add(counter, 1), 2n);
  const nowhere = new Client(network).call(parseCell("0.1.999"), "add", new Uint8Array(), patient());
  await assert.rejects(
    nowhere,
    (error) => error instanceof Rejected && error.rejection.kind === "UnknownCell",
  );
});

test("a watch yields each change once", async () => {
  const counter = await deploy("counter");
  const [watcher, writer] = [counter(new Client(network)), counter(new Client(network))];
  await add(writer, 1);
  watcher.client.see(0, writer.client.seen(0));
  const seen = [];
  for await (const { values } of watcher.watch([watcher.value("count")], { ...patient(), everyMs: 10 })) {
    if (seen.push(values[0]) === 3) break;
    void add(writer, 1);
  }
  assert.deepEqual(seen, [1n, 2n, 3n]);
});

test("a node answers as the OpenAPI description says", async () => {
  const validator = new Validator();
  assert.deepEqual(await validator.validate(join(ROOT, "docs/openapi.yaml")), { valid: true });
  const { paths } = validator.resolveRefs() as any;
  const schemas = new Ajv2020({ strict: false });
  const post = (body: Uint8Array) => ({ method: "POST", body: Uint8Array.from(body) });
  const requests: [string, number, RequestInit?][] = [
    ["/v1/status", 200],
    ["/v1/certificate", 200],
    ["/v1/certificate?height=999999999", 404],
    ["/v1/certificate?height=soon", 400],
    ["/v1/read", 200, post(encodeRead(0, []))],
    ["/v1/read", 400, post(new Uint8Array(1))],
    ["/v1/call", 200, post(new Uint8Array(121))],
    ["/v1/call", 400, post(new Uint8Array(1))],
    ["/v1/socket", 400],
  ];
  await add((await deploy("counter"))(new Client(network)), 1);

  for (const [target, status, init] of requests) {
    const response = await fetch(urlOf(network.subnets[0].members[0]) + target, init);
    assert.equal(response.status, status, target);
    const { content } = paths[target.split("?")[0]][init ? "post" : "get"].responses[status];
    const { schema } = content[response.headers.get("content-type")!];
    if (schema) assert(schemas.validate(schema, await response.json()), `${target}: ${schemas.errorsText()}`);
  }
});
