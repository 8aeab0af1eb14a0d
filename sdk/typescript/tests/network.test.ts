import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Validator } from "@seriousme/openapi-schema-validator";
import { Ajv2020 } from "ajv/dist/2020.js";
import { folder } from "../src/folder.ts";
import {
  Client,
  CursorExpired,
  fromHex,
  keys,
  newSecretKey,
  NoOutcome,
  only,
  parseCell,
  publicKeyOf,
  toHex,
  urlOf,
  type Cell,
} from "../src/index.ts";
import { deploy, network, patient, ROOT, scratch, tess } from "./network.ts";
import {
  behindRelays,
  isCall,
  recorded,
  rejectCalls,
  rejectReads,
  REJECTION,
  type Behaviour,
} from "./relays.ts";

async function add(counter: Cell, n: number): Promise<unknown> {
  const outcome = await counter.call("add", { n }, patient());
  assert.equal(outcome.kind, "replied");
  return outcome.reply;
}

async function count(counter: Cell): Promise<unknown> {
  return (await counter.read([counter.value("count")], patient())).values[0];
}

/** The default `Cell` also reads its cell's row and module, and those requests must get past the same faults. */
function testBothWays(name: string, body: (deployed: typeof deploy) => Promise<void>): void {
  test(name, () => body(deploy));
  test(`${name}, with the default \`Cell\``, () => body((example) => deploy(example, { isCurrent: false })));
}

function namesOf(entries: [unknown, unknown][]): unknown[] {
  return entries.map(([name]) => name);
}

test("calls made together run in the order in which they were made", async () => {
  const counter = (await deploy("counter"))(new Client(network));
  assert.equal(await count(counter), undefined);
  assert.deepEqual(await Promise.all([1, 10, 100, 1000].map((n) => add(counter, n))), [1n, 11n, 111n, 1111n]);
});

/** Bug 145. */
test("a caller may reuse what it has passed as soon as a method returns", async (t) => {
  const at = await deploy("counter");

  await t.test("a call's arguments", async () => {
    const [counter, buffer] = [(await deploy("counter"))(new Client(network)), Buffer.alloc(8)];
    const addFromBuffer = (n: number) =>
      counter.client.call(counter.id, "add", buffer.fill(n, 0, 1), patient());
    await Promise.all([1, 2, 3].map(addFromBuffer));
    assert.equal(await count(counter), 6n);
  });

  await t.test("a secret key and a pass", async () => {
    const [secretKey, pass, stop] = [newSecretKey(), Buffer.alloc(72, 7), new AbortController()];
    const { client, all, requests } = await behindRelays({ secretKey, isNewKey: true });
    const counter = at(client);
    client.usePass(counter.id.tenant, pass);
    for (const bytes of [secretKey, pass]) bytes.fill(0);
    all(() => stop.abort());
    await assert.rejects(counter.call("add", { n: 1 }, stop), NoOutcome);
    const has = (bytes: Uint8Array) => Buffer.from(requests[0]).includes(Buffer.from(bytes));
    assert.deepEqual([has(client.publicKey), has(Buffer.alloc(72, 7))], [true, true]);
  });

  await t.test("the ranges of a read or a watch", async () => {
    const counter = at(new Client(network));
    await add(counter, 2);
    counter.client.disconnect();
    const { client, id } = counter;
    const view = counter.value("count");
    const [read, ofCell, updates, seen, watched] = [
      client.read(0, [view.range], patient()),
      client.readCell(id, [view.range], patient()),
      client.watch(id, [view.range], patient()),
      counter.read([view], patient()),
      counter.watch([view], patient()),
    ];
    Object.assign(view.range, counter.nextNonce().range);
    view.decode = () => undefined;
    const found = [
      (await read).pages[0].entries,
      (await ofCell).ranges[0],
      (await updates.next()).value.ranges[0],
    ];
    const values = [(await seen).values, (await watched.next()).value.values];
    for (const watch of [updates, watched]) await watch.return(undefined);
    assert.deepEqual(
      [found.map(([entry]) => entry.value[0]), values],
      [
        [2, 2, 2],
        [[2n], [2n]],
      ],
    );
  });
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

test("a map that is too long for one answer is read at one height, while its cell is busy", async (t) => {
  const at = await deploy("registry");
  const [registry, writer] = [at(new Client(network)), at(new Client(network))];
  const names = Array.from({ length: 600 }, (_, i) => String(i).padStart(240, "0"));
  for (let from = 0; from < names.length; from += 100) {
    await Promise.all(
      names.slice(from, from + 100).map((name) => registry.call("claim", { name }, patient())),
    );
  }
  const view = registry.map("owners");
  assert((await registry.client.read(0, [view.range], patient())).pages[0].resume);

  await t.test("whole, though the cell runs a message before every page", async () => {
    const slowly = await behindRelays({}, 3);
    slowly.all(async (request, { forward }) => {
      await writer.call("release", { name: "nobody's" }, patient());
      forward(request);
    });
    slowly.client.see(0, registry.client.seen(0));
    const { values } = await at(slowly.client).read([view], patient());
    assert.deepEqual(namesOf(values[0]), names);
  });

  await t.test("between bounds, and up to a limit", async () => {
    const views = [{ from: names[10], to: names[13] }, { from: names[20], limit: 2 }, { limit: 590 }];
    const { values } = await registry.read(
      views.map((bounds) => registry.map("owners", bounds)),
      patient(),
    );
    assert.deepEqual(values.map(namesOf), [names.slice(10, 13), names.slice(20, 22), names.slice(0, 590)]);
  });

  await t.test("with no more sent than the limit needs, to a read or a watch", async () => {
    const { client, counts } = await behindRelays({ trustedTimeMs: Date.now() });
    const [reader, ten] = [at(client), registry.map("owners", { limit: 10 })];
    const updates = reader.watch([ten], patient());
    for (const { values } of [await reader.read([ten], patient()), (await updates.next()).value])
      assert.deepEqual(namesOf(values[0]), names.slice(0, 10));
    await updates.return(undefined);
    assert(counts.receivedBytes < 8000 * 2 * counts.dials, `${counts.receivedBytes} bytes`);
  });

  await t.test("by a cursor, which does not see a later change", async () => {
    const first = await registry.page("owners", { limit: 400 }, patient());
    await writer.call("claim", { name: "z" }, patient());
    const second = await registry.page("owners", { limit: 400, cursor: first.cursor }, patient());

    assert.deepEqual(namesOf([...first.values, ...second.values]), names);
    assert.deepEqual([second.stamp, second.cursor], [first.stamp, undefined]);
    const ofLostChain = { ...first.cursor!, timeUs: first.cursor!.timeUs! - 1 };
    await assert.rejects(registry.page("owners", { limit: 1, cursor: ofLostChain }, patient()), {
      name: "CursorExpired",
    });
    const expired = registry.page("owners", { limit: 1, cursor: { key: names[0], height: 1 } }, patient());
    await assert.rejects(expired, CursorExpired);
  });

  await t.test("by a watch, which sees a change beyond the first answer", async () => {
    for await (const { values } of registry.watch([view], patient())) {
      if (namesOf(values[0]).includes("zz")) return;
      void writer.call("claim", { name: "zz" }, patient());
    }
    assert.fail("the change was never seen");
  });
});

testBothWays("a call that was never sent is remembered, and runs once, before the next", async (deploy) => {
  const counter = await deploy("counter");
  const user = () => ({ secretKey, store: folder(join(scratch, "store")) });
  const [secretKey, crash] = [newSecretKey(), new AbortController()];
  const before = await behindRelays(user());
  before.all((request, { forward }) => (isCall(request) ? crash.abort() : forward(request)));
  await assert.rejects(counter(before.client).call("add", { n: 1 }, crash), {
    name: "NoOutcome",
    state: "unknown",
  });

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

test("a gateway that replays an old nonce cannot pass one call's outcome off as the next one's", async () => {
  const [at, secretKey] = [await deploy("counter"), newSecretKey()];
  const counter = at(new Client(network));
  const old = await recorded([only(keys.nonce(counter.id, publicKeyOf(secretKey)))], counter.client.seen(0));
  await add(at(new Client(network, { secretKey })), 1);

  const { client, betray } = await behindRelays({ secretKey, trustedTimeMs: old.timeMs });
  betray(old.replay);

  await assert.rejects(add(at(client), 1), { name: "NoOutcome", state: "unknown" });
});

test("a new key's first call is the only request that it makes", async () => {
  const { client, requests } = await behindRelays();
  await add((await deploy("counter"))(client), 1);
  assert(requests.every(isCall));
});

testBothWays("a gateway that swallows calls only delays them", async (deploy) => {
  const { client, betray } = await behindRelays();
  const counter = (await deploy("counter"))(client);
  await add(counter, 1);

  betray(() => {});

  assert.equal(await add(counter, 1), 2n);
});

test("when every gateway is dead or silent, the replicas answer", async () => {
  const counter = await deploy("counter");
  const silent = await behindRelays({}, 3, { canReachReplicas: true });
  silent.all(() => {});
  assert.equal(await add(counter(silent.client), 1), 1n);

  const dead = new Client({ ...network, gateways: ["127.0.0.1:1", "127.0.0.1:1", "127.0.0.1:1"] });
  assert.equal(await add(counter(dead), 1), 2n);
});

test("after a hedge, the client keeps one connection", async () => {
  const { client, betray, connections } = await behindRelays();
  betray(() => {});
  await add((await deploy("counter"))(client), 1);
  const { signal } = patient();
  while (connections() !== 1) await sleep(20, undefined, { signal });
});

test("gateways that report a stalled subnet are waited for, however many requests there are", async () => {
  const { client, all, betray, counts, troubles } = await behindRelays({ trustedTimeMs: Date.now() }, 12);
  const counter = (await deploy("counter"))(client);
  all(rejectReads);
  const reads = Array.from({ length: 20 }, () => count(counter));
  await sleep(14_000);
  // One of them goes on saying so.
  betray(rejectReads);
  await Promise.all(reads);

  assert(counts.dials <= 3, `${counts.dials} dials`);
  assert(
    troubles.every(({ kind }) => kind !== "unreachable"),
    "a replica was dialled",
  );
});

test("a client that is far away does not take its gateway for a dead one", async () => {
  const { client, all, counts } = await behindRelays({ trustedTimeMs: Date.now(), roundTripMs: 2000 });
  all((request, { forward }) => void setTimeout(forward, 600, request));
  const counter = (await deploy("counter"))(client);
  await add(counter, 1);
  assert.deepEqual([await count(counter), counts.dials], [1n, 1]);
});

testBothWays("an old proof, true though it is, is not believed", async (deploy) => {
  const { client, betray, lies } = await behindRelays({ trustedTimeMs: Date.now() });
  const counter = (await deploy("counter"))(client);
  const old = await recorded([only(keys.row(counter.id)), counter.value("count").range]);
  await add(counter, 5);

  betray(old.replay);

  assert.equal(await count(counter), 5n);
  assert.match(lies()[0], /older than was asked for/);
});

test("a visitor who has seen nothing newer is not kept in the past", async (t) => {
  const at = await deploy("counter");
  const counter = at(new Client(network));
  await add(counter, 1);
  const ranges = [only(keys.row(counter.id)), counter.value("count").range];
  const old = await recorded(ranges, counter.client.seen(0));
  await add(counter, 1);
  await sleep(3000);
  const visit = async (options: Parameters<typeof behindRelays>[0]) => {
    const { client, betray } = await behindRelays(options);
    betray(old.replay);
    return at(client);
  };

  await t.test("the control: with its check turned off, it is", async () => {
    assert.equal(await count(await visit({ trustedTimeMs: Date.now(), ageMsMax: Infinity })), 1n);
  });
  await t.test("if it was told the time", async () => {
    assert.equal(await count(await visit({ trustedTimeMs: Date.now() })), 2n);
  });
  await t.test("if it was told a time that is an hour ahead", async () => {
    assert.equal(await count(await visit({ trustedTimeMs: Date.now() + 3_600_000 })), 2n);
  });
  await t.test("if its device's date is slow by just the age of the proof", async (t) => {
    const slowMs = Date.now() - old.timeMs;
    t.mock.method(Date, "now", () => performance.timeOrigin + performance.now() - slowMs);
    assert.equal(await count(await visit({})), 2n);
  });
  await t.test("if its device slept, with the monotonic clock stopped", async (t) => {
    const visitor = await visit({ trustedTimeMs: old.timeMs });
    t.mock.method(Date, "now", () => performance.timeOrigin + performance.now() + 3000);
    assert.equal(await count(visitor), 2n);
  });
  const readBehind = async (gateways: number, ...hows: Behaviour[]) => {
    const { client, inTurn } = await behindRelays({ trustedTimeMs: Date.now() }, gateways, {
      canReachReplicas: true,
    });
    inTurn(...hows);
    const { values, isStale } = await at(client).read([counter.value("count")], patient());
    return [values[0], isStale];
  };
  await t.test(
    "or else is told that the state is stale, if two gateways lie and the third is slow",
    async () => {
      assert.deepEqual(await readBehind(3, old.replay, old.replay, () => {}), [1n, true]);
    },
  );
  await t.test("or if three lie", async () => {
    assert.deepEqual(await readBehind(3, old.replay, old.replay, old.replay), [1n, true]);
  });
  await t.test("if the only two gateways lie", async () => {
    const [value, isStale] = await readBehind(2, old.replay, old.replay);
    assert.equal(isStale, value !== 2n);
  });
  await t.test("and the subnet overrules a wrong time", async () => {
    const visitor = at(new Client({ ...network, gateways: [] }, { trustedTimeMs: Date.now() + 3_600_000 }));
    await visitor.read([visitor.value("count")], patient());
    assert.equal((await visitor.read([visitor.value("count")], patient())).isStale, false);
  });
  await t.test("if it subscribes", async () => {
    const visitor = await visit({ trustedTimeMs: Date.now() });
    const { value } = await visitor.watch([visitor.value("count")], { signal: t.signal }).next();
    assert.deepEqual(value.values, [2n]);
  });
});

testBothWays("a proof of other keys does not pass for proof of absence", async (deploy) => {
  const { client, betray, lies } = await behindRelays({ trustedTimeMs: Date.now() });
  const counter = (await deploy("counter"))(client);
  await add(counter, 5);
  const evasive = await recorded([only(keys.module(1, new Uint8Array(32)))], client.seen(0));

  betray(evasive.replay);

  assert.equal(await count(counter), 5n);
  assert.match(lies()[0], /leaves out what was asked for/);
});

testBothWays(
  "one source's rejection does not end the wait, and several leave the outcome unknown",
  async (deploy) => {
    const { client, betray } = await behindRelays();
    const counter = (await deploy("counter"))(client);
    await add(counter, 1);

    betray(rejectCalls(REJECTION.badSignature));

    assert.equal(await add(counter, 1), 2n);
    const stranger = new Client({ ...network, gateways: [] });
    await assert.rejects(stranger.call(parseCell("0.1.999"), "add", new Uint8Array(), patient()), {
      name: "NoOutcome",
      state: "unknown",
      rejection: { kind: "UnknownCell", lasting: true },
    });
    assert.equal(
      stranger.resume({ signal: AbortSignal.abort() }).map(({ outcome }) => outcome.catch(() => {})).length,
      1,
    );
  },
);

testBothWays(
  "a call that ran and whose outcome is gone is unknown, and the next call has the next nonce",
  async (deploy) => {
    const { client, all } = await behindRelays();
    const counter = (await deploy("counter"))(client);
    const runThenForget: Behaviour = async (request, link) => {
      if (isCall(request)) await link.askAside(request);
      rejectCalls(REJECTION.nonceUsed)(request, link);
    };
    all(runThenForget);

    await assert.rejects(add(counter, 1), (error) => {
      return error instanceof NoOutcome && error.state === "unknown" && error.rejection?.kind === "NonceUsed";
    });

    all(undefined);
    assert.equal(await add(counter, 10), 11n);
  },
);

testBothWays(
  "gateways cannot make a client forget a call by saying that its nonce is used",
  async (deploy) => {
    const { client, all, requests } = await behindRelays();
    const counter = (await deploy("counter"))(client);
    all(rejectCalls(REJECTION.nonceUsed));
    const [adding, { signal }] = [add(counter, 1), patient()];
    while (requests.filter(isCall).length < 6) await sleep(20, undefined, { signal });

    all(undefined);

    assert.equal(await adding, 1n);
  },
);

test("a watch never yields a state from before its user's own call", async () => {
  const counter = (await deploy("counter"))(new Client(network));
  let added = 0n;
  for await (const { values } of counter.watch([counter.value("count")], { ...patient(), everyMs: 1000 })) {
    assert.equal(values[0] ?? 0n, added);
    if (added === 6n) return;
    for (const _ of [1, 2]) await add(counter, 1);
    added += 2n;
  }
  assert.fail("the calls were never seen");
});

test("a watch yields each change once, and asks only to subscribe", async () => {
  const counter = await deploy("counter");
  // The age allows for a busy machine.
  const { client, requests } = await behindRelays({ trustedTimeMs: Date.now(), ageMsMax: 600_000 });
  const [watcher, writer] = [counter(client), counter(new Client(network))];
  await add(writer, 1);
  watcher.client.see(0, writer.client.seen(0));
  const seen = [];
  for await (const { values } of watcher.watch([watcher.value("count")], { ...patient(), everyMs: 10 })) {
    if (seen.push(values[0]) === 3) break;
    void add(writer, 1);
  }
  assert.deepEqual(seen, [1n, 2n, 3n]);
  const [SUBSCRIBE, UNSUBSCRIBE] = [6, 7];
  assert(requests.every((request) => [SUBSCRIBE, UNSUBSCRIBE].includes(request[4])));
});

testBothWays("a watch moves on when its gateway falls silent", async (deploy) => {
  const [counter, { client, silenceOpenConnections }] = [await deploy("counter"), await behindRelays({}, 6)];
  const [watcher, writer] = [counter(client), counter(new Client(network))];
  const updates = watcher.watch([watcher.value("count")], patient());
  await updates.next();

  silenceOpenConnections();
  await add(writer, 1);

  let { value } = await updates.next();
  // Rule `fresh.silence`. Finding another gateway may take over 5 s.
  if (value.isStale) ({ value } = await updates.next());
  assert.deepEqual([value.values, value.isStale], [[1n], false]);
  await updates.return(undefined);
});

testBothWays("a watch says that its state is stale when every gateway falls silent", async (deploy) => {
  const [counter, relays] = [await deploy("counter"), await behindRelays({ trustedTimeMs: Date.now() })];
  const watcher = counter(relays.client);
  const [updates, unread] = [1, 2].map(() => watcher.watch([watcher.value("count")], patient()));
  const isNextStale = async (watch = updates) => (await watch.next()).value?.isStale;
  assert.deepEqual([await isNextStale(), await isNextStale(unread)], [false, false]);
  // The second watch is left with an update that nobody has taken.
  await add(watcher, 1);
  await updates.next();
  await sleep(500);

  relays.all(() => {});
  relays.silenceOpenConnections();

  assert.equal(await isNextStale(), true);
  await sleep(500);
  assert.equal(await isNextStale(unread), true);
  for (const watch of [updates, unread]) await watch.return(undefined);
});

test("a tenant that requires passes takes the same call once it comes with one", async () => {
  const client = new Client(network);
  const counter = (await deploy("counter"))(client);
  tess("passes", "require");
  try {
    const turnedAway = await add(counter, 1).catch((error) => error);
    assert(turnedAway instanceof NoOutcome);
    assert.deepEqual([turnedAway.state, turnedAway.rejection?.kind], ["unknown", "PassRequired"]);

    client.usePass(
      counter.id.tenant,
      fromHex(JSON.parse(tess("passes", "issue", toHex(client.publicKey))).pass),
    );

    assert.equal((await client.resend(turnedAway.call, patient())).kind, "replied");
  } finally {
    tess("passes", "waive");
  }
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
    ["/v1/read", 200, post(new Uint8Array(12))],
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

// Bug 211.
test("a limit that is no whole number fails its read, and nothing else", async () => {
  const client = new Client(network);
  for (const limit of [1.5, -1, NaN]) {
    const range = { start: Uint8Array.of(1), end: Uint8Array.of(2), limit };
    await assert.rejects(client.read(0, [range], patient()), /a limit is a whole number/);
  }
});
