// A client's connections, and the requests that wait on each. The numbered rules are those of docs/client-policy.md.

import { toHex } from "./bytes.ts";
import { Connection } from "./connection.ts";
import { DialBudget, jittered } from "./dials.ts";
import type { Invalid } from "./errors.ts";
import type { Awaited, Limits } from "./limits.ts";
import { isGateway, type Source, type Sources } from "./sources.ts";
import { encodeQuery, type Answer, type Response } from "./wire.ts";

/** Between a client's second and third dial, and between a request's second and third copy. */
export const STAGGER_MS = 80;
const [ID_BYTES, ID_START_BYTES, MISSES_MAX] = [32, 3, 1000];
const SPARE_KEPT_MS = 10_000;
/** Rule C6. */
const FAILURES_BEFORE_REPLICAS = 3;
const REPLICAS_AFTER_MS = 20_000;
const REPLICAS_AFTER_STALL_MS = 120_000;
/** Rule C8. */
const PING_AFTER_MS = { neverHeard: 1000, heard: 4000 };
const [PONG_MS, OPENING_MS] = [1500, 3000];
const NO_SUBNET = 0xffff;
/** Rule C9. */
const SEARCH_GAP_MS = { fixed: 1500, jittered: 1000 };
const LONGEST_WAIT_KEPT_MS = 20_000;

/** One request at one source. */
export interface Attempt {
  source: Source;
  /** What its responses carry: a tag, or a call's id in hex. */
  key: number | string;
  bytes: Uint8Array;
  /** When it was first written to an open connection. */
  writtenMs?: number;
  onAnswer(answer: Answer): void;
  /** The connection has gone. There is no error if the client closed it. */
  onLoss(error?: Error): void;
}

/** A request that is overdue or has no connection. */
export interface Waiter {
  /** The source's connection has opened, or else it has failed with `error`. */
  onChange(source: Source, error?: Error): void;
  /** A source that had reported this subnet as stalled has answered well. */
  onRecovery(source: Source, subnet: number): void;
}

/** A connection, open or opening, and what the client has learned on it. */
interface Link {
  connection: Connection;
  dialedMs: number;
  /** When it was dialled, opened or last spoke, or was given a request while it had none. */
  quietSinceMs: number;
  hasSpoken: boolean;
  /** When it was pinged, if it has said nothing since. */
  pingedMs?: number;
  attempts: Map<Attempt["key"], Attempt>;
  /** The kinds of request that it has answered well. */
  proven: Set<Awaited>;
  /** The subnets of which its last word was that they are unavailable, or an old proof. */
  stalled: Set<number>;
  /** Until when it may be the spare. It is set when the link is no longer needed. */
  spareUntilMs?: number;
}

/** Decides when to dial and whom, passes each response to its attempt, and closes what is not needed. */
export class Transport {
  /** Oldest first. */
  readonly #links = new Map<Source, Link>();
  readonly #waiting = new Set<Waiter>();
  #budget: DialBudget;
  #lastDialed?: Source;
  /** Rule C9. When a search may next dial. */
  #searchFromMs = 0;
  /** Connections to gateways that have failed since one last answered. */
  #failures = 0;
  #lastTag = 0;
  #spareTimer?: ReturnType<typeof setTimeout>;

  constructor(
    readonly sources: Sources,
    readonly limits: Limits,
  ) {
    this.#budget = new DialBudget(sources.connectionsMax);
  }

  newTag(): number {
    return (this.#lastTag = (this.#lastTag + 1) % 2 ** 32);
  }

  isOpen(source: Source): boolean {
    return this.#links.get(source)?.connection.isOpen ?? false;
  }

  /** Whether the source has a connection, open or opening. */
  isLinked(source: Source): boolean {
    return this.#links.has(source);
  }

  /** Rule C2. The sources of this subnet that have an open connection. The first is the primary. */
  open(subnet: number): Source[] {
    return this.sources.of(subnet).filter((source) => this.isOpen(source));
  }

  /** While any request waits like this, no connection is closed for being idle. */
  wait(waiter: Waiter): void {
    this.#waiting.add(waiter);
  }

  stopWaiting(waiter: Waiter): void {
    if (this.#waiting.delete(waiter)) this.#closeIdleSoon();
  }

  /** Rule C5. Dials if a client without an open connection should do so now, and returns when to ask again. */
  race(subnet: number, waitedMs: number): number {
    const untilNextMs = () => {
      const opening = this.#linked(subnet).map((source) => this.#links.get(source)!.dialedMs);
      const headStartMs = opening.length === 1 ? this.limits.silenceMs("connect") : STAGGER_MS;
      const dueMs = Math.max(...opening) + headStartMs - performance.now();
      return Math.max(dueMs, this.#budget.waitMs(opening.length > 0));
    };
    const source = untilNextMs() <= 0 && this.#toDial(subnet, new Map(), waitedMs);
    if (source) this.#spendDial(source, subnet);
    return untilNextMs() > 0 ? untilNextMs() : this.limits.silenceMs("connect");
  }

  /**
   * Rules H1 and H4. Where an overdue request should go next: to a connection that exists, or else to a new one if that
   * is allowed. `rejections` is how many connected sources have rejected it, unless it is on its first hedge.
   */
  next(
    subnet: number,
    tried: Map<Source, unknown>,
    waitedMs: number,
    rejections?: number,
  ): Source | undefined {
    const linked = [...this.open(subnet), ...this.#linked(subnet)].find((source) => !tried.has(source));
    if (linked) return linked;
    const isToldToWait = rejections !== undefined && (rejections >= 2 || this.isStalled(subnet));
    if (isToldToWait && !this.sources.isSmall && waitedMs < REPLICAS_AFTER_MS) return undefined;
    const source = this.#budget.waitMs(true) === 0 ? this.#toDial(subnet, tried, waitedMs) : undefined;
    if (source) this.#spendDial(source, subnet);
    return source;
  }

  /**
   * Rules C8 and C9. Pings the connections that are silent, and returns where a request that is still unanswered should go
   * next. It dials that source if need be, whatever rule C4 says. `rejections` is as for `next`.
   */
  search(
    subnet: number,
    hasTried: (source: Source) => boolean,
    waitedMs: number,
    rejections: number,
  ): Source | undefined {
    this.#pingSilent(subnet);
    const ordinary = this.sources.of(subnet).filter((source) => this.sources.isOrdinary(source));
    const linked = ordinary.filter((source) => this.isLinked(source));
    const waiting = linked.find((source) => !hasTried(source));
    if (waiting) return waiting;

    const [dead, hasRoom] = [this.#dead(linked), linked.length < this.sources.width(subnet)];
    const isToldToWait = !dead && !hasRoom && (rejections >= 2 || this.isStalled(subnet));
    if (isToldToWait && waitedMs < REPLICAS_AFTER_MS) return undefined;
    if (performance.now() < this.#searchFromMs) return undefined;
    const unlinked = ordinary.filter((source) => !this.isLinked(source));
    const source = unlinked.find((it) => !hasTried(it) || hasRoom || dead) ?? dead;
    if (!source) return undefined;
    if (dead && (source === dead || !hasRoom)) this.#close(dead);
    this.#dial(source, subnet);
    return source;
  }

  /** Sends the attempt now, or as soon as its source's connection is open. It waits there until it is removed. */
  send(attempt: Attempt): void {
    const link = this.#links.get(attempt.source)!;
    const { connection, attempts } = link;
    if (connection.isOpen && attempts.size === 0) link.quietSinceMs = performance.now();
    attempts.set(attempt.key, attempt);
    if (!connection.isOpen) return;
    connection.send(attempt.bytes);
    attempt.writtenMs ??= performance.now();
  }

  /** Stops waiting. The source is sent `cancellation`, if there is one. */
  remove(attempt: Attempt, cancellation?: Uint8Array): void {
    const link = this.#links.get(attempt.source);
    if (!link?.attempts.delete(attempt.key)) return;
    if (cancellation) link.connection.send(cancellation);
    this.#closeIdleSoon();
  }

  isProven(source: Source, awaited: Awaited): boolean {
    return this.#links.get(source)?.proven.has(awaited) ?? false;
  }

  noteAnswer(source: Source, subnet: number, awaited: Awaited): void {
    this.#links.get(source)?.proven.add(awaited);
    if (this.#links.get(source)?.stalled.delete(subnet))
      for (const waiter of [...this.#waiting]) waiter.onRecovery(source, subnet);
    if (isGateway(source)) this.#failures = 0;
    // Rule C6. A client that has fallen back on a replica goes on looking for a gateway.
    const [gateway] = this.sources.gateways;
    if (gateway && this.#budget.isRested && ![...this.#links.keys()].some(isGateway))
      this.#spendDial(gateway, subnet);
  }

  /** Rule H4. The source says that the subnet is unavailable, or has nothing fresh from it. */
  noteStall(source: Source, subnet: number): void {
    this.#links.get(source)?.stalled.add(subnet);
  }

  /** The source has given an old proof, so its earlier answers no longer speak for it. */
  distrust(source: Source): void {
    this.#links.get(source)?.proven.clear();
  }

  /** Rule H5. The source lost despite a head start, so it is not worth keeping as the spare. */
  noteDefeat(source: Source): void {
    const link = this.#links.get(source);
    if (link) link.spareUntilMs = 0;
  }

  /** Fails every attempt at a source that lied. */
  disconnect(source: Source, lie: Invalid): void {
    this.#links.get(source)?.connection.fail(lie);
  }

  /** Closes every connection on which nothing waits. If none is left, the client starts afresh. */
  release(): void {
    if (this.#waiting.size > 0) return;
    for (const [source, { attempts }] of this.#links) if (attempts.size === 0) this.#close(source);
    if (this.#links.size === 0) this.#budget = new DialBudget(this.sources.connectionsMax);
  }

  #linked(subnet: number): Source[] {
    return [...this.#links.keys()].filter((source) => isGateway(source) || source.subnet === subnet);
  }

  isStalled(subnet: number): boolean {
    const reports = [...this.#links].filter(
      ([source, { stalled }]) => isGateway(source) && stalled.has(subnet),
    );
    return reports.length >= 2 && !this.sources.isSmall;
  }

  /** Rule C6. Even when replicas are allowed, every other dial goes to a gateway. */
  #toDial(subnet: number, tried: Map<Source, unknown>, waitedMs: number): Source | undefined {
    const { gateways, isSmall } = this.sources;
    const areGatewaysDown =
      this.#failures >= Math.min(FAILURES_BEFORE_REPLICAS, gateways.length) &&
      ![...this.#links.keys()].some(isGateway);
    const isDesperate =
      areGatewaysDown || waitedMs >= (this.isStalled(subnet) ? REPLICAS_AFTER_STALL_MS : REPLICAS_AFTER_MS);
    const replicas = isDesperate || isSmall ? this.sources.replicas(subnet) : [];
    const isReplicasTurn = isDesperate && this.#lastDialed?.subnet !== subnet;
    const order = isReplicasTurn ? [...replicas, ...gateways] : [...gateways, ...replicas];
    const unlinked = order.filter((source) => !this.#links.has(source));
    return (isSmall && unlinked.find((source) => !tried.has(source))) || unlinked[0];
  }

  /** Rule C8. Any source refuses a read of a subnet that does not exist at once, and no attempt waits for that answer. */
  #pingSilent(subnet: number): void {
    for (const link of this.#linked(subnet).map((source) => this.#links.get(source)!)) {
      if (!link.connection.isOpen || link.attempts.size === 0 || link.pingedMs !== undefined) continue;
      const limitMs = link.hasSpoken ? PING_AFTER_MS.heard : PING_AFTER_MS.neverHeard;
      if (performance.now() - link.quietSinceMs < limitMs) continue;
      link.pingedMs = performance.now();
      link.connection.send(encodeQuery(this.newTag(), NO_SUBNET, "Newest", 0, []));
    }
  }

  /**
   * Rules C8 and C9. The one of these whose connection should be given up. Of those that seem dead, the one that has been
   * silent for longest is spared for a while, or a source that is only slow would never get to answer.
   */
  #dead(sources: Source[]): Source | undefined {
    const [nowMs, linkOf] = [performance.now(), (source: Source) => this.#links.get(source)!];
    const seemsDead = ({ connection, dialedMs, pingedMs = Infinity }: Link) =>
      nowMs >=
      (connection.isOpen ? pingedMs + PONG_MS : dialedMs + OPENING_MS) + this.limits.silenceMs("connect");
    const [longest, second] = sources
      .filter((source) => seemsDead(linkOf(source)))
      .sort((a, b) => linkOf(a).quietSinceMs - linkOf(b).quietSinceMs);
    return longest && nowMs - linkOf(longest).quietSinceMs >= LONGEST_WAIT_KEPT_MS ? longest : second;
  }

  /** Rule C4. */
  #spendDial(source: Source, subnet: number): void {
    this.#budget.spend();
    this.#lastDialed = source;
    this.#dial(source, subnet);
  }

  /** Rule C3. A dead connection makes room, or else the newest, so that the client keeps its place in the queue of the oldest. */
  #dial(source: Source, subnet: number): void {
    const [primary] = this.open(subnet);
    const isOrdinary = this.sources.isOrdinary(source);
    const alike = [...this.#links.keys()].filter((it) => this.sources.isOrdinary(it) === isOrdinary);
    const surplus =
      alike.length >= this.sources.connectionsMax &&
      (this.#dead(alike) ?? alike.findLast((linked) => linked !== primary));
    if (isOrdinary)
      this.#searchFromMs = performance.now() + SEARCH_GAP_MS.fixed + jittered(SEARCH_GAP_MS.jittered);
    const attempts: Link["attempts"] = new Map();
    const connection = new Connection(source.url, {
      onOpen: (handshakesMs) => this.#onOpen(source, subnet, handshakesMs),
      onResponse: (response) => {
        [link.quietSinceMs, link.hasSpoken, link.pingedMs] = [performance.now(), true, undefined];
        for (const [key, answer] of answersIn(response, attempts)) attempts.get(key)?.onAnswer(answer);
      },
      onFailure: (error) => {
        this.#failures += Number(isGateway(source));
        this.#close(source, error);
      },
    });
    const dialedMs = performance.now();
    const link: Link = {
      connection,
      dialedMs,
      quietSinceMs: dialedMs,
      hasSpoken: false,
      attempts,
      proven: new Set(),
      stalled: new Set(),
    };
    this.#links.set(source, link);
    if (surplus) this.#close(surplus);
  }

  /** Rule C5. The first connection to open ends the race. A hedge from an open one is no race: both may be silent. */
  #onOpen(source: Source, subnet: number, handshakesMs: number): void {
    this.limits.noteHandshakes(handshakesMs);
    this.#links.get(source)!.quietSinceMs = performance.now();
    for (const attempt of this.#links.get(source)!.attempts.values()) this.send(attempt);
    const losers = this.open(subnet).length === 1 ? this.#linked(subnet).filter((it) => it !== source) : [];
    for (const loser of losers) this.#close(loser);
    for (const waiter of [...this.#waiting]) waiter.onChange(source);
    this.#closeIdleSoon();
  }

  /** The attempts hear of it later, because they may dial in turn. */
  #close(source: Source, error?: Error): void {
    const { connection, attempts } = this.#links.get(source)!;
    const lost = [...attempts.values()];
    connection.close();
    attempts.clear();
    this.#links.delete(source);
    this.sources.demote(source);
    queueMicrotask(() => {
      if (error) for (const waiter of [...this.#waiting]) waiter.onChange(source, error);
      for (const attempt of lost) attempt.onLoss(error);
    });
  }

  /** Later, because a request may be about to go to the same source again. */
  #closeIdleSoon(): void {
    queueMicrotask(() => this.#closeIdle());
  }

  /** Rule H5. The primaries stay, and one spare gateway. With no gateway open, the oldest handshake stays too. */
  #closeIdle(): void {
    if (this.#waiting.size > 0) return;
    const { gateways } = this.sources;
    const gateway = gateways.find((it) => this.isOpen(it)) ?? [...this.#links.keys()].find(isGateway);
    let spare: Link | undefined;
    for (const [source, link] of this.#links) {
      if (source === (isGateway(source) ? gateway : this.open(source.subnet!)[0]))
        link.spareUntilMs = undefined;
      else if (link.attempts.size === 0) {
        link.spareUntilMs ??= performance.now() + SPARE_KEPT_MS;
        const isSpare = !spare && isGateway(source) && link.connection.isOpen;
        if (isSpare && performance.now() < link.spareUntilMs) spare = link;
        else this.#close(source);
      }
    }
    clearTimeout(this.#spareTimer);
    if (!spare) return;
    this.#spareTimer = setTimeout(() => this.#closeIdle(), spare.spareUntilMs! + 1 - performance.now());
    // In Node.js this timer must not keep the program alive.
    this.#spareTimer.unref?.();
  }
}

/** One proof of outcomes may answer several calls. It goes to each whose id is among its bytes, which is cheap to find out. */
function answersIn(response: Response, attempts: Link["attempts"]): [Attempt["key"], Answer][] {
  if ("key" in response) return [[response.key, response.answer]];
  const ids = [...attempts.keys()].filter((key) => typeof key === "string");
  const starts = new Set(ids.map((id) => parseInt(id.slice(0, 2 * ID_START_BYTES), 16)));
  // Most bytes end no start, and this says so far sooner than the set.
  const endsStart = new Uint8Array(256);
  for (const start of starts) endsStart[start & 0xff] = 1;
  const [{ witness }, found] = [response.outcomes, new Set<string>()];
  for (let [end, start, misses] = [0, 0, 0]; end < witness.length && found.size < ids.length; end++) {
    start = ((start << 8) | witness[end]) & (2 ** (8 * ID_START_BYTES) - 1);
    if (!endsStart[start & 0xff] || !starts.has(start) || end + 1 < ID_START_BYTES) continue;
    const id = toHex(witness.subarray(end + 1 - ID_START_BYTES, end + 1 - ID_START_BYTES + ID_BYTES));
    if (attempts.has(id) && !found.has(id)) found.add(id);
    // Someone has filled it with the starts of ids, so the calls had better look for themselves.
    else if (++misses > MISSES_MAX) ids.forEach((id) => found.add(id));
  }
  return [...found].map((id) => [id, response.outcomes]);
}
