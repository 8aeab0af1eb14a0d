// Plays a client against scripted sources in simulated time. The test of `tess_client::solo`'s recorded exchanges says what the fields mean.

import type { TestContext } from "node:test";
import { setImmediate as settle } from "node:timers/promises";
import { HedgedRequest, type Message } from "../src/hedging.ts";
import { Limits } from "../src/limits.ts";
import type { Proof } from "../src/proof.ts";
import { Sources, type Source } from "../src/sources.ts";
import { Transport, type Connect } from "../src/transport.ts";
import type { Answer, Rejection } from "../src/wire.ts";

export type Script = [opens: number | string, answers: number | string];

export interface Scene {
  gateways: Script[];
  replicas: Script;
  cut: [number, number];
  requests: [number, "call" | "read"][];
  /** Whether handshakes still complete during the cut. Those connections never say anything either. */
  opensInCut?: boolean;
}

const AT_ONCE_MS = 30;
const REJECTIONS = { rejects: "NonceEarly", overloaded: "Overloaded", unavailable: "Unavailable" };

/** Any proof answers it. Its bytes are its tag. A call keeps one tag, as it keeps its id. */
class Request extends HedgedRequest<void> {
  constructor(
    private readonly transport: Transport,
    kind: "call" | "read",
    private readonly id = kind === "call" ? transport.newTag() : undefined,
  ) {
    super({ transport, onTrouble() {} }, 0, kind);
  }

  protected message(source: Source): Message {
    const key = this.id ?? this.transport.newTag();
    const onProof = async () => (this.prefer(source), this.finish());
    return { key, bytes: new Uint8Array(Uint32Array.of(key).buffer), onProof };
  }
}

/** Within a millisecond, events come before timers. */
class Clock {
  nowMs = 0;
  queue: { atMs: number; isTimer: boolean; run(): void }[] = [];

  after(ms: number, run: () => void, isTimer = false) {
    return this.queue[this.queue.push({ atMs: this.nowMs + Math.max(0, ms), isTimer, run }) - 1];
  }

  async step(untilMs: number): Promise<boolean> {
    const next = this.queue.sort((a, b) => a.atMs - b.atMs || +a.isTimer - +b.isTimer).shift();
    if (!next || next.atMs > untilMs) return false;
    this.nowMs = next.atMs;
    next.run();
    return settle(true);
  }
}

/** Takes over the test's time and chance. The result plays a scene, and gives what the client did in each millisecond. */
export function simulate(t: TestContext, random = () => 0.5) {
  let clock = new Clock();
  const [real, { now }, realRandom] = [{ setTimeout, clearTimeout }, performance, Math.random];
  [performance.now, Math.random] = [() => clock.nowMs, random];
  Object.assign(globalThis, {
    setTimeout: (run: () => void, ms: number) => clock.after(ms, run, true),
    clearTimeout: (timer: unknown) => (clock.queue = clock.queue.filter((it) => it !== timer)),
  });
  t.after(() => (Object.assign(globalThis, real), ([performance.now, Math.random] = [now, realRandom])));
  return (scene: Scene, untilMs: number) => play((clock = new Clock()), scene, untilMs);
}

async function play(clock: Clock, { gateways, replicas, cut, requests, opensInCut }: Scene, untilMs: number) {
  const acts = new Map<number, string[]>();
  const note = (act: string, number: number) =>
    void acts.set(performance.now(), [...(acts.get(performance.now()) ?? []), act + number]);
  const connect: Connect = (url, events) => {
    const [place, dialedMs] = [Number(new URL(url).port) - 1000, performance.now()];
    const [opens, answers] = gateways[place] ?? replicas;
    let isClosed = false;
    const react = (ms: number, run: () => void) =>
      (performance.now() + ms < cut[0] || dialedMs >= cut[1]) && clock.after(ms, () => isClosed || run());
    const socket = {
      url,
      isOpen: false,
      close: () => (([socket.isOpen, isClosed] = [false, true]), note("-", place)),
      fail: (error: Error) => events.onFailure(error),
      send(bytes: Uint8Array) {
        const key = bytes.length === 4 ? new Uint32Array(bytes.buffer)[0] : 0;
        const respond = (ms: number, answer: Answer) => react(ms, () => events.onResponse({ key, answer }));
        const kind = REJECTIONS[answers as keyof typeof REJECTIONS];
        note(key ? ">" : "?", place);
        if (!key || kind) respond(AT_ONCE_MS, { kind, lasting: false } as Rejection);
        else if (answers === "closes") react(AT_ONCE_MS, () => socket.fail(new Error("closed")));
        else if (typeof answers === "number") respond(answers, {} as Proof);
      },
    };
    note("+", place);
    if (opens === "refuses") react(AT_ONCE_MS, () => socket.fail(new Error("refused")));
    const open = () => isClosed || ((socket.isOpen = true), events.onOpen(opens as number));
    if (typeof opens === "number") (opensInCut ? clock.after.bind(clock) : react)(opens, open);
    return socket;
  };
  const members = [100, 101, 102, 103].map((place) => ({ api: `replica:${1000 + place}` }));
  const sources = new Sources({
    id: "00",
    gateways: gateways.map((_, place) => `gateway:${1000 + place}`),
    subnets: [{ certifying: { key: "" }, members }],
  });
  const transport = new Transport(sources, new Limits(), connect);
  let left = requests.length;
  for (const [index, [atMs, kind]] of requests.entries())
    clock.after(atMs, () => {
      const request = new Request(transport, kind);
      void request.result.then(() => (note("=", index), left--));
      request.start();
    });

  while (left > 0 && (await clock.step(untilMs)));
  return acts;
}
