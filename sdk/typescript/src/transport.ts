// A client's connections, and the requests that wait on each. The rules are those of docs/client-policy.md.

import { toHex } from "./bytes.ts";
import { Connection, type ConnectionEvents } from "./connection.ts";
import { DialBudget, jittered } from "./dials.ts";
import type { Invalid } from "./errors.ts";
import type { Awaited, Limits } from "./limits.ts";
import { isGateway, type Source, type Sources } from "./sources.ts";
import { encodeQuery, type Answer, type Response } from "./wire.ts";

/** Between a client's second and third dial, and between a request's second and third copy. */
export const STAGGER_MS = 80;
const [ID_BYTES, ID_START_BYTES, MISSES_MAX] = [32, 3, 1000];
const SPARE_KEPT_MS = 10_000;
/** Rule `sources.replicas`. */
const FAILURES_BEFORE_REPLICAS = 3;
const REPLICAS_AFTER_MS = 20_000;
const REPLICAS_AFTER_STALL_MS = 120_000;
/** Rule `socket.pings`. */
const PING_AFTER_MS = { neverHeard: 1000, heard: 3000 };
const REPEATED_BYTES_MAX = 4096;
const [PONG_MS, OPENING_MS] = [1500, 3000];
const BLOCKING_MS = 1500;
const NO_SUBNET = 0xffff;
/** Rule `dials.search`. */
const SEARCH_GAP_MS = { fixed: 1500, jittered: 1000 };
const LONGEST_WAIT_KEPT_MS = 20_000;
const HURRY_AGAIN_AFTER_MS = 600_000;
/** Rule `dials.probe`. An honest gateway gives up on a handshake that has waited for longer. */
const HANDSHAKE_MS_MAX = 10_000;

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
  /** A probe has been answered, so there may be somewhere to go. */
  search(): void;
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
  /** Whether it was dialled because a probe was answered, and has given no good answer yet. */
  followsProbe: boolean;
  attempts: Map<Attempt["key"], Attempt>;
  /** The kinds of request that it has answered well. */
  proven: Set<Awaited>;
  /** The subnets of which its last word was that they are unavailable, or an old proof. */
  stalled: Set<number>;
  /** Until when it may be the spare. It is set when the link is no longer needed. */
  spareUntilMs?: number;
}

/** Rule `dials.probe`. A connection that carries one ping and nothing else. */
interface Probe {
  source: Source;
  connection: Connection;
  /** Until when the next probe must wait for it. */
  dueMs: number;
  isAnswered: boolean;
}

/** Decides when to dial and whom, passes each response to its attempt, and closes what is not needed. */
export class Transport {
  /** Oldest first. */
  readonly #links = new Map<Source, Link>();
  readonly #waiting = new Set<Waiter>();
  #budget: DialBudget;
  #lastDialed?: Source;
  /** Rule `dials.search`. When a search may next dial. */
  #searchFromMs = 0;
  /** Rule `dials.search`. When each source may next be dialled sooner than that, or every new request in a stall would rush through them all. */
  readonly #hurryFromMs = new Map<Source, number>();
  /** Rule `dials.probe`. The sources that have said nothing since they were dialled or pinged, in their turn to be probed. */
  readonly #unheard = new Set<Source>();
  #probe?: Probe;
  /** Rule `socket.pings`. How long a dial may keep others to its address waiting. */
  #blockingMsMax = BLOCKING_MS;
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

  /** Rule `sources.primary`. The sources of this subnet that have an open connection. The first is the primary. */
  open(subnet: number): Source[] {
    return this.sources.of(subnet).filter((source) => this.isOpen(source));
  }

  /** A source that has a connection, best an open one, and that the request has not been to. */
  untried(subnet: number, tried: Map<Source, unknown>): Source | undefined {
    return [...this.open(subnet), ...this.#linked(subnet)].find((source) => !tried.has(source));
  }

  /** While any request waits like this, no connection is closed for being idle. */
  wait(waiter: Waiter): void {
    this.#waiting.add(waiter);
  }

  stopWaiting(waiter: Waiter): void {
    if (this.#waiting.delete(waiter)) this.#closeIdleSoon();
  }

  /**
   * Rule `dials.race`. Dials if a client without an open connection should do so now, and returns when to ask again.
   * `earlyRead` gives the read that is to go with the dial, if any.
   */
  race(subnet: number, waitedMs: number, earlyRead: (source: Source) => Uint8Array | undefined): number {
    const untilNextMs = () => {
      const opening = this.#linked(subnet).map((source) => this.#links.get(source)!.dialedMs);
      const headStartMs = opening.length === 1 ? this.limits.silenceMs("connect") : STAGGER_MS;
      const dueMs = Math.max(...opening) + headStartMs - performance.now();
      return Math.max(dueMs, this.#budget.waitMs(opening.length > 0));
    };
    const source = untilNextMs() <= 0 && this.#toDial(subnet, new Map(), waitedMs);
    if (source) this.spendDial(source, subnet, earlyRead(source));
    return untilNextMs() > 0 ? untilNextMs() : this.limits.silenceMs("connect");
  }

  /**
   * Rules `hedge.first` and `hedge.stalled`. Where an overdue request should go next: to a connection that exists, or else
   * to a new one if that is allowed. `rejections` is how many connected sources have rejected it, unless it is on its first
   * hedge.
   */
  next(
    subnet: number,
    tried: Map<Source, unknown>,
    waitedMs: number,
    rejections?: number,
  ): Source | undefined {
    const linked = this.untried(subnet, tried);
    if (linked) return linked;
    const isToldToWait = rejections !== undefined && (rejections >= 2 || this.isStalled(subnet));
    if (isToldToWait && !this.sources.isSmall && waitedMs < REPLICAS_AFTER_MS) return undefined;
    const source = this.#budget.waitMs(true) === 0 ? this.#toDial(subnet, tried, waitedMs) : undefined;
    // Rule `dials.search`. The gateway that was dialled last has its whole turn before it must make room.
    const isFull = [...this.#links.keys()].filter(isGateway).length >= this.sources.connectionsMax;
    if (source && isGateway(source) && isFull && performance.now() < this.#searchFromMs)
      return void (this.#lastDialed = source);
    if (source) this.spendDial(source, subnet);
    return source;
  }

  /**
   * Rules `socket.pings`, `dials.search` and `dials.probe`. Pings the connections that are silent, and returns where a
   * request that is still unanswered should go next. It dials that source if need be, whatever rule `dials.budget` says.
   * `rejections` is as for `next`. `ownWaitMs` leaves out what `waitedMs` has inherited from earlier requests.
   */
  search(
    subnet: number,
    hasTried: (source: Source) => boolean,
    waitedMs: number,
    ownWaitMs: number,
    rejections: number,
  ): Source | undefined {
    this.#pingSilent(subnet);
    this.#closeBlockingDials();
    const ordinary = this.sources.of(subnet).filter((source) => this.sources.isOrdinary(source));
    const linked = ordinary.filter((source) => this.isLinked(source));
    const waiting = linked.find((source) => !hasTried(source));
    if (waiting) return waiting;

    const probed = this.#probe?.isAnswered && ordinary.find((it) => it === this.#probe!.source);
    if (probed) this.#endProbe();
    if (probed && this.#needsProbe(probed)) {
      this.#redial(probed, subnet).followsProbe = true;
      return probed;
    }

    const [dead, hasRoom] = [this.#dead(linked), linked.length < this.sources.width(subnet)];
    const isToldToWait = !dead && !hasRoom && (rejections >= 2 || this.isStalled(subnet));
    const mayMoveOn = !isToldToWait || waitedMs >= REPLICAS_AFTER_MS;
    const unlinked = ordinary.filter((source) => mayMoveOn && !this.isLinked(source));
    const untried = unlinked.find((source) => !hasTried(source));
    const [, newest] = [...this.#links].findLast(([source]) => linked.includes(source)) ?? [];
    const isTurnedAway = newest?.hasSpoken && newest.attempts.size === 0;
    const hurries = untried && isTurnedAway && ownWaitMs >= REPLICAS_AFTER_MS;
    if (performance.now() < this.#searchFromMs) {
      if (!hurries || performance.now() < (this.#hurryFromMs.get(untried) ?? 0)) return undefined;
      this.#hurryFromMs.set(untried, performance.now() + HURRY_AGAIN_AFTER_MS);
    }

    const expired = dead && this.#isExpired(dead) ? dead : undefined;
    const source = untried ?? (hasRoom || dead ? unlinked.at(0) : undefined) ?? expired;
    if (!source) return void this.#probeOneOf([...linked, ...unlinked]);
    if (dead && !hasRoom) this.#close(dead);
    this.#redial(source, subnet);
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
    const link = this.#links.get(source);
    link?.proven.add(awaited);
    if (link) link.followsProbe = false;
    if (link?.stalled.delete(subnet))
      for (const waiter of [...this.#waiting]) waiter.onRecovery(source, subnet);
    if (isGateway(source)) this.#failures = 0;
    // Rule `sources.replicas`. A client that has fallen back on a replica goes on looking for a gateway.
    const [gateway] = this.sources.gateways;
    if (gateway && this.#budget.isRested && ![...this.#links.keys()].some(isGateway))
      this.spendDial(gateway, subnet);
  }

  /** Rule `hedge.stalled`. The source says that the subnet is unavailable, or has nothing fresh from it. */
  noteStall(source: Source, subnet: number): void {
    const link = this.#links.get(source);
    link?.stalled.add(subnet);
    if (link && this.sources.members.hasLeft(source, link.connection.url))
      queueMicrotask(() => link.connection.fail(new Error("the replica has left its subnet")));
    this.sources.members.noteFailure(source);
  }

  /** The source has given an old proof, so its earlier answers no longer speak for it. */
  distrust(source: Source): void {
    this.#links.get(source)?.proven.clear();
  }

  /** Rule `hedge.close`. The source lost despite a head start, so it is not worth keeping as the spare. */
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
    this.#endProbe();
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

  /** Rule `sources.replicas`. Even when replicas are allowed, every other dial goes to a gateway. */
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

  /** Rule `socket.pings`. Any source refuses a read of a subnet that does not exist at once, and no attempt waits for that answer. */
  #ping(connection: Connection): void {
    connection.send(encodeQuery(this.newTag(), NO_SUBNET, "Newest", 0, []));
  }

  #pingSilent(subnet: number): void {
    for (const source of this.#linked(subnet)) {
      const link = this.#links.get(source)!;
      if (!link.connection.isOpen || link.attempts.size === 0 || link.pingedMs !== undefined) continue;
      const limitMs = link.hasSpoken ? PING_AFTER_MS.heard : PING_AFTER_MS.neverHeard;
      if (performance.now() - link.quietSinceMs < limitMs) continue;
      link.pingedMs = performance.now();
      this.#unheard.add(source);
      this.#ping(link.connection);
      // The source may have lost its calls. If not, it drops the copies unchecked.
      for (const { key, bytes } of link.hasSpoken && isGateway(source) ? link.attempts.values() : [])
        if (typeof key === "string" && bytes.length <= REPEATED_BYTES_MAX) link.connection.send(bytes);
    }
  }

  /** Rule `socket.pings`. A browser opens one WebSocket to an address at a time (RFC 6455, section 4.1), so a dial that hangs holds up the next. */
  #closeBlockingDials(): void {
    const opening = [...this.#links].filter(([, link]) => !link.connection.isOpen);
    for (const [source, link] of opening) {
      const behind = opening.filter(
        ([other]) => other !== source && other.url === source.url && this.isLinked(other),
      );
      if (behind.length === 0 || performance.now() < link.dialedMs + this.#blockingMsMax) continue;
      for (const [, waiting] of behind) waiting.dialedMs = performance.now();
      this.#blockingMsMax = Math.min(2 * this.#blockingMsMax, LONGEST_WAIT_KEPT_MS);
      this.#close(source);
    }
  }

  /** Rule `socket.pings`. */
  #seemsDead({ connection, dialedMs, pingedMs = Infinity }: Link): boolean {
    const dueMs = connection.isOpen ? pingedMs + PONG_MS : dialedMs + OPENING_MS;
    return performance.now() >= dueMs + this.limits.silenceMs("connect");
  }

  #isExpired(source: Source): boolean {
    return performance.now() - this.#links.get(source)!.quietSinceMs >= LONGEST_WAIT_KEPT_MS;
  }

  /**
   * Rules `socket.pings` and `dials.search`. The one of these whose connection may make room for another source. Of those
   * that seem dead, the one that has been silent for longest is spared for a while, or a source that is only slow would
   * never get to answer.
   */
  #dead(sources: Source[]): Source | undefined {
    const linkOf = (source: Source) => this.#links.get(source)!;
    const [longest, second] = sources
      .filter((source) => this.#seemsDead(linkOf(source)))
      .sort((a, b) => linkOf(a).quietSinceMs - linkOf(b).quietSinceMs);
    return longest && this.#isExpired(longest) ? longest : second;
  }

  /** Rule `dials.probe`. A connection that follows a probe may be silent because it has much to carry, and then another would be too. */
  #needsProbe(source: Source): boolean {
    const link = this.#links.get(source);
    return !link || (this.#seemsDead(link) && !link.followsProbe);
  }

  /** Rule `dials.probe`. A source whose handshakes are slow gets its time from its connection if it has one, and else from the probe. */
  #probeOneOf(sources: Source[]): void {
    const source = [...this.#unheard].find((it) => sources.includes(it) && this.#needsProbe(it));
    if (!source || performance.now() < (this.#probe?.dueMs ?? 0)) return;
    this.#endProbe();
    this.#unheard.delete(source);
    this.#noteDial(source);
    const slackMs = this.limits.silenceMs("connect");
    const connection: Connection = new Connection(source.url, {
      onOpen: () => {
        probe.dueMs = performance.now() + slackMs;
        this.#ping(connection);
      },
      onResponse: () => {
        if (probe.isAnswered) return;
        probe.isAnswered = true;
        connection.close();
        for (const waiter of [...this.#waiting]) waiter.search();
      },
      onFailure: () => (probe.dueMs = 0),
    });
    const dueMs = performance.now() + slackMs + (this.isLinked(source) ? 0 : HANDSHAKE_MS_MAX);
    const probe: Probe = (this.#probe = { source, connection, dueMs, isAnswered: false });
  }

  #endProbe(): void {
    this.#probe?.connection.close();
    this.#probe = undefined;
  }

  /** Rules `dials.search` and `dials.probe`. */
  #noteDial(source: Source): void {
    this.#unheard.add(source);
    if (this.sources.isOrdinary(source))
      this.#searchFromMs = performance.now() + SEARCH_GAP_MS.fixed + jittered(SEARCH_GAP_MS.jittered);
  }

  /** Dials the source, in place of the connection that it may have. */
  #redial(source: Source, subnet: number): Link {
    if (this.isLinked(source)) this.#close(source);
    return this.#dial(source, subnet);
  }

  /** Rule `dials.budget`, for a dial that the caller makes itself. Returns whether it may. */
  trySpendDial(): boolean {
    if (this.#budget.waitMs(true) > 0) return false;
    this.#budget.spend();
    return true;
  }

  /** Rule `dials.budget`. */
  spendDial(source: Source, subnet: number, earlyRead?: Uint8Array): void {
    this.#budget.spend();
    this.#lastDialed = source;
    this.#dial(source, subnet, earlyRead);
  }

  /** Rule `sources.three`. A dead connection makes room, or else the newest, so that the client keeps its place in the queue of the oldest. */
  #dial(source: Source, subnet: number, earlyRead?: Uint8Array): Link {
    const [primary] = this.open(subnet);
    const isOrdinary = this.sources.isOrdinary(source);
    const alike = [...this.#links.keys()].filter((it) => this.sources.isOrdinary(it) === isOrdinary);
    const others = alike.filter((linked) => linked !== primary);
    const newest = others.findLast((linked) => !this.#links.get(linked)!.followsProbe) ?? others.at(-1);
    const surplus = alike.length >= this.sources.connectionsMax && (this.#dead(alike) ?? newest);
    this.#noteDial(source);
    const attempts: Link["attempts"] = new Map();
    const events: ConnectionEvents = {
      onOpen: (handshakesMs) => this.#onOpen(source, subnet, handshakesMs),
      onResponse: (response) => {
        [link.quietSinceMs, link.hasSpoken, link.pingedMs] = [performance.now(), true, undefined];
        this.#unheard.delete(source);
        this.sources.members.noteAnswer(source);
        for (const [key, answer] of answersIn(response, attempts)) attempts.get(key)?.onAnswer(answer);
      },
      onFailure: (error) => {
        this.#failures += Number(isGateway(source));
        this.#close(source, error);
      },
    };
    const connection = new Connection(source.url, events, earlyRead);
    const dialedMs = performance.now();
    const link: Link = {
      connection,
      dialedMs,
      quietSinceMs: dialedMs,
      hasSpoken: false,
      followsProbe: false,
      attempts,
      proven: new Set(),
      stalled: new Set(),
    };
    this.#links.set(source, link);
    if (surplus) this.#close(surplus);
    return link;
  }

  /**
   * Rule `dials.race`. The first connection to open ends the race. A hedge from an open one is no race: both may be silent.
   * Nor is it over after a failure, or liars that open quickly and then close could win it for ever.
   */
  #onOpen(source: Source, subnet: number, handshakesMs: number): void {
    this.limits.noteHandshakes(handshakesMs);
    const oldest = [...this.#links.values()].find((link) => !link.connection.isOpen);
    this.limits.noteAnswer("connect", handshakesMs, oldest && performance.now() - oldest.dialedMs);
    this.#blockingMsMax = BLOCKING_MS;
    this.#links.get(source)!.quietSinceMs = performance.now();
    for (const attempt of this.#links.get(source)!.attempts.values()) this.send(attempt);
    const hasWon = this.open(subnet).length === 1 && this.#failures === 0;
    const losers = hasWon ? this.#linked(subnet).filter((it) => it !== source) : [];
    for (const loser of losers) this.#close(loser);
    for (const waiter of [...this.#waiting]) waiter.onChange(source);
    this.#closeIdleSoon();
  }

  /** The attempts hear of it later, because they may dial in turn. */
  #close(source: Source, error?: Error): void {
    const { connection, attempts } = this.#links.get(source)!;
    const lost = [...attempts.values()];
    if (!connection.isOpen) this.sources.members.noteFailure(source);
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

  /** Rule `hedge.close`. The primaries stay, and one spare gateway. With no gateway open, the oldest handshake stays too. */
  #closeIdle(): void {
    if (this.#waiting.size > 0) return;
    this.#endProbe();
    const { gateways } = this.sources;
    const gateway = gateways.find((it) => this.isOpen(it)) ?? [...this.#links.keys()].find(isGateway);
    const isRacing = this.#failures > 0 && [...this.#links.values()].some((link) => link.attempts.size > 0);
    let spare: Link | undefined;
    for (const [source, link] of this.#links) {
      if (source === (isGateway(source) ? gateway : this.open(source.subnet!)[0]))
        link.spareUntilMs = undefined;
      else if (link.attempts.size === 0 && (link.connection.isOpen || !isRacing)) {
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
  if (ids.length === 0) return [];
  const starts = new Set(ids.map((id) => parseInt(id.slice(0, 2 * ID_START_BYTES), 16)));
  // Few pairs of bytes begin an id, and these say so far sooner than the set.
  const [isFirst, isSecond] = [new Uint8Array(256), new Uint8Array(256)];
  for (const start of starts) isFirst[start >> 16] = isSecond[(start >> 8) & 0xff] = 1;
  const [{ witness }, found] = [response.outcomes, new Set<string>()];
  const lastAt = witness.length - ID_BYTES;
  for (let at = 0, misses = 0; at <= lastAt; at++) {
    if (!isFirst[witness[at]] || !isSecond[witness[at + 1]]) continue;
    if (!starts.has((witness[at] << 16) | (witness[at + 1] << 8) | witness[at + 2])) continue;
    const id = toHex(witness.subarray(at, at + ID_BYTES));
    if (attempts.has(id) && !found.has(id)) found.add(id);
    // Someone has filled it with the starts of ids, so the calls had better look for themselves.
    else if (++misses > MISSES_MAX) ids.forEach((id) => found.add(id));
    if (found.size === ids.length) break;
  }
  return [...found].map((id) => [id, response.outcomes]);
}
