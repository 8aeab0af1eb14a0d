// A client's connections: when it dials, whom, and what it closes. See docs/design/client-policy.md.
//
// **`sources.three`.** A client has at most three connections, open or opening, to gateways and replicas
// together. Only `sources.members` adds one, for a single read.
//
// **`dials.two`.** At most two connections are opening. A client with no open connection *races*: it dials at
// 0, 200 and 340 ms, and at once after a refusal. The third dial takes the second's place, so the first keeps
// its place in a busy gateway's queue. The first to open takes every request, and the other is closed. That
// ends a race only once before each good answer, or liars that open quickly could win for ever.
//
// **`dials.mute`.** A handshake that completes shows that there is no partition, and costs a gateway more
// than any request. So until some source has said anything to the client, and while its newest connection is
// open, the client waits 10 s longer before it dials a source that has opened before. Three mute gateways
// then get seven dials in 55 s. If those connections stay dead once the gateways are well, the client may
// take 15 s to notice, or 25 s beside two bad gateways. A partition must not look like this, so such a client
// pings its open connections before each dial.
//
// **`dials.turn`.** A slow source cannot be told from one that swallows requests, so each connection has a
// *turn* of 10 s from its dial or its last good answer. If a dial needs room, the client closes the first of
// these connections that it has, and otherwise waits:
//
// 1. One that is dead (`socket.pings`), or the newest if none is alive.
// 2. One to another subnet's replica.
// 3. Once the request has waited for a turn, the oldest that has had its turn or holds no request.
// 4. The newest, after 3 s, if its dial was free. The request comes back to that source later.
//
// **`sources.replicas`.** Replicas are the last resort, because they have room for few clients. A gateway is
// only *busy* if its dials hang, or it answers `Overloaded` or `Unavailable`. Busy gateways send a request to
// the replicas only after 2 minutes. It goes sooner in two cases:
//
// - Three connections to gateways have failed in a row, and none is left.
// - It has waited for 20 s on open connections, and fewer than two sources have said that they are busy.
//
// One replica is dialled at a time. The gaps between those dials are twice as long, and run beside the gaps
// for gateways, so that they delay no return to a gateway. A client that is using a replica dials a gateway
// every 30 s.
//
// **`hedge.stalled`.** A source's word can delay a retry, but never the first hedge. `Overloaded` and
// `Unavailable` keep the request from that source until its next round, and from no other source.
//
// When two connected gateways say that a subnet is unavailable, or have only old proofs of it, the subnet has
// probably *stalled*. Then, or when two have rejected the request itself, the client waits on those
// connections: the request closes none that is alive until it has waited 20 s. As soon as one of them gives a
// good answer for that subnet, all overdue requests for it go there.
//
// **`hedge.close`.** Once no request is overdue, the client closes all connections but the primary and one
// spare, which stays for 10 s. A source that lost despite a head start is not kept as the spare.

import { Connection, type ConnectionEvents } from "./connection.ts";
import { DialBudget, type Tier } from "./dials.ts";
import type { Invalid } from "./errors.ts";
import type { Awaited, Limits } from "./limits.ts";
import { Link, TURN_MS, type Attempt, type Socket } from "./link.ts";
import { isGateway, type Source, type Sources } from "./sources.ts";
import type { Rejection } from "./wire.ts";

/** Rule `dials.two`. A later dial of a race has so many tenths of the first one's head start. */
const LATER_HEAD_START = 7;
const SPARE_KEPT_MS = 10_000;
/** Rules `hedge.stalled` and `sources.replicas`. */
const PATIENCE_MS = 20_000;
const PATIENCE_WITH_BUSY_GATEWAYS_MS = 120_000;
const FAILURES_BEFORE_REPLICAS = 3;

/** A request that is overdue or has no connection. */
export interface Waiter {
  /** The source's connection has opened, or else it has failed with `error`. */
  onChange(source: Source, error?: Error): void;
  /** A source that had reported this subnet as stalled has answered well. */
  onRecovery(source: Source, subnet: number): void;
}

/** What a request that needs another source has been through. */
export interface History {
  hasHad(source: Source): boolean;
  /** How long it has gone without a good answer, and how much of that with an open connection. */
  waitedMs?: number;
  connectedMs?: number;
  /** Each source's last rejection. */
  rejections?: Map<Source, Rejection["kind"]>;
  /** Gives the read that is to go with a dial, if any. */
  earlyRead?(source: Source): Uint8Array | undefined;
}

export type Connect = (url: string, events: ConnectionEvents, earlyRead?: Uint8Array) => Socket;

/** Decides where each request goes next, and keeps only the connections that are needed. */
export class Transport {
  /** Oldest first. */
  readonly #links = new Map<Source, Link>();
  readonly #waiting = new Set<Waiter>();
  readonly #dialed = new Set<Source>();
  /** Rule `dials.mute`. The sources to which a connection has opened, until any source says something. */
  #mute?: Set<Source> = new Set();
  #budget: DialBudget;
  /** Connections to gateways that have failed since one last answered. */
  #failures = 0;
  /** Rule `dials.two`. Whether a connection has opened since the last good answer. */
  #isUnproven = false;
  #lastTag = 0;
  #spareTimer?: ReturnType<typeof setTimeout>;

  constructor(
    readonly sources: Sources,
    readonly limits: Limits,
    private readonly connect: Connect = (...args) => new Connection(...args),
  ) {
    this.#budget = new DialBudget(sources.freeDials);
  }

  /** It is never 0, which pings have. */
  newTag(): number {
    return (this.#lastTag = (this.#lastTag % (2 ** 32 - 1)) + 1);
  }

  isOpen(source: Source): boolean {
    return this.#links.get(source)?.isOpen ?? false;
  }

  /** Whether the source has a connection, open or opening. */
  isLinked(source: Source): boolean {
    return this.#links.has(source);
  }

  /** Rule `sources.primary`. The sources of this subnet that have an open connection. The first is the primary. */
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

  /** Rule `hedge.next`. Where a request should go next: to a connection that exists, or else to a new one if that is allowed. */
  next(subnet: number, history: History): Source | undefined {
    const linked = [...this.open(subnet), ...this.#serving(subnet).map(({ source }) => source)];
    return (
      linked.find((source) => !history.hasHad(source)) ??
      this.#dialNext(subnet, "ordinary", history) ??
      (this.#needsReplicas(subnet, history) ? this.#dialNext(subnet, "lastResort", history) : undefined)
    );
  }

  /** Rules `dials.budget` and `dials.two`. How long until the next dial is allowed. */
  dialInMs(subnet: number, tier: Tier = "ordinary"): number {
    const links = this.#serving(subnet);
    const isRacing = links.length > 0 && !links.some((link) => link.isOpen);
    const tenths = links.length > 1 ? LATER_HEAD_START : 10;
    const headStartMs = Math.floor((this.limits.silenceMs("connect") * tenths) / 10);
    const raceMs = isRacing ? links.at(-1)!.dialedMs + headStartMs - performance.now() : 0;
    return Math.max(raceMs, this.#budget.waitMs(tier));
  }

  /** Rule `socket.pings`. */
  pingSilent(subnet: number): void {
    for (const link of this.#serving(subnet)) link.pingIfSilent();
  }

  /** Sends the attempt now, or as soon as its source's connection is open. It waits there until it is removed. */
  send(attempt: Attempt): void {
    this.#links.get(attempt.source)!.send(attempt);
  }

  /** Stops waiting. The source is sent `cancellation`, if there is one. */
  remove(attempt: Attempt, cancellation?: Uint8Array): void {
    const link = this.#links.get(attempt.source);
    if (!link?.attempts.delete(attempt.key)) return;
    if (cancellation) link.socket.send(cancellation);
    this.#closeIdleSoon();
  }

  isProven(source: Source, awaited: Awaited): boolean {
    return this.#links.get(source)?.proven.has(awaited) ?? false;
  }

  noteAnswer(source: Source, subnet: number, awaited: Awaited): void {
    const link = this.#links.get(source);
    link?.proven.add(awaited);
    if (link) link.turnFromMs = performance.now();
    if (link?.stalled.delete(subnet))
      for (const waiter of [...this.#waiting]) waiter.onRecovery(source, subnet);
    if (isGateway(source)) this.#failures = 0;
    this.#isUnproven = false;
    // Rule `sources.replicas`. A client that has fallen back on a replica goes on looking for a gateway.
    const [gateway] = this.sources.gateways;
    if (gateway && this.#budget.isRested("ordinary") && ![...this.#links.keys()].some(isGateway))
      this.dialAnyway(gateway, subnet);
  }

  /** Rules `dials.budget` and `hedge.stalled`. */
  noteRejection(source: Source, subnet: number, kind: Rejection["kind"]): void {
    const link = this.#links.get(source);
    if (link?.isRefundable && kind !== "Overloaded") {
      link.isRefundable = false;
      this.#budget.refund();
    }
    if (kind === "Unavailable") this.noteStall(source, subnet);
  }

  /** Rule `hedge.stalled`. The source says that the subnet is unavailable, or has nothing fresh from it. */
  noteStall(source: Source, subnet: number): void {
    const link = this.#links.get(source);
    link?.stalled.add(subnet);
    if (link && this.sources.members.hasLeft(source, link.socket.url))
      queueMicrotask(() => link.socket.fail(new Error("the replica has left its subnet")));
    this.sources.members.noteFailure(source);
  }

  isStalled(subnet: number): boolean {
    const reports = this.#serving(subnet).filter((it) => isGateway(it.source) && it.stalled.has(subnet));
    return reports.length >= 2 && !this.sources.isSmall;
  }

  /** The source has given an old proof, so its earlier answers no longer speak for it. */
  distrust(source: Source): void {
    this.#links.get(source)?.proven.clear();
  }

  /** Rule `hedge.close`. The source lost despite a head start, so it is not worth keeping as the spare. */
  noteDefeat(source: Source): void {
    const link = this.#links.get(source);
    if (link) link.spareUntilMs = -Infinity;
  }

  /** Fails every attempt at a source that lied. */
  disconnect(source: Source, lie: Invalid): void {
    this.#links.get(source)?.socket.fail(lie);
  }

  /** Closes every connection on which nothing waits. If none is left, the client starts afresh. */
  release(): void {
    if (this.#waiting.size > 0) return;
    for (const link of this.#links.values()) if (link.attempts.size === 0) this.#close(link);
    if (this.#links.size === 0) this.#budget = new DialBudget(this.sources.freeDials);
  }

  /** Rule `dials.budget`, for a dial to a replica that the caller makes itself. Returns whether it may. */
  trySpendDial(): boolean {
    if (this.#budget.waitMs("lastResort") > 0) return false;
    this.#budget.spend("lastResort");
    return true;
  }

  /** For the one source that will do. It counts under rule `dials.budget`, but does not wait for it. */
  dialAnyway(source: Source, subnet: number): void {
    const [primary] = this.open(subnet);
    const surplus = this.#inTheWay(subnet)?.findLast((link) => link.source !== primary);
    if (surplus) this.#close(surplus);
    this.#dial(source, subnet);
  }

  #serving(subnet: number): Link[] {
    return [...this.#links.values()].filter(({ source }) => isGateway(source) || source.subnet === subnet);
  }

  /** Rules `sources.three` and `dials.two`. If there is no room for another dial, the connections of which one must go. */
  #inTheWay(subnet: number): Link[] | undefined {
    const links = this.sources.isSmall ? this.#serving(subnet) : [...this.#links.values()];
    const [dials, width] = [links.filter((link) => !link.isOpen), this.sources.width(subnet)];
    return dials.length >= width - 1 ? dials : links.length >= width ? links : undefined;
  }

  /** Rule `sources.replicas`. */
  #needsReplicas(subnet: number, { waitedMs = 0, connectedMs = 0, rejections }: History): boolean {
    const links = this.#serving(subnet);
    if (links.some((link) => !isGateway(link.source) && !link.isOpen && !link.isDead)) return false;
    const areDown = this.#failures >= FAILURES_BEFORE_REPLICAS && !links.some((it) => isGateway(it.source));
    const busy = [...(rejections?.values() ?? [])].filter(
      (it) => it === "Overloaded" || it === "Unavailable",
    );
    const areUseless = connectedMs >= PATIENCE_MS && busy.length < 2 && !this.isStalled(subnet);
    return areDown || areUseless || waitedMs >= PATIENCE_WITH_BUSY_GATEWAYS_MS;
  }

  /** Rules `hedge.next` and `dials.turn`. */
  #dialNext(subnet: number, tier: Tier, history: History): Source | undefined {
    if (this.dialInMs(subnet, tier) > 0) return undefined;
    const list = this.sources.of(subnet).filter((source) => this.sources.tierOf(source) === tier);
    const [serving, inTheWay] = [this.#serving(subnet), this.#inTheWay(subnet)];
    const isCutOff = serving.length > 1 && !serving.some((link) => link.isAlive);
    const links = inTheWay ?? serving;
    const dead = links.find((link) => link.isDead) ?? (isCutOff ? links.at(-1) : undefined);

    const unlinked = list.filter((source) => !this.isLinked(source));
    const again = list.find((source) => source === dead?.source);
    const source =
      (dead?.proven.size ? again : undefined) ??
      unlinked.find((source) => !history.hasHad(source)) ??
      again ??
      unlinked.find((source) => this.#budget.isRested(tier) && history.rejections?.has(source));
    if (!source) return undefined;
    // Rule `dials.mute`.
    const isReachable = serving.findLast((link) => this.sources.tierOf(link.source) === tier)?.isOpen;
    if (isReachable && this.#mute?.has(source) && this.#budget.waitMs(tier, TURN_MS) > 0) return undefined;
    if (inTheWay || source === again) {
      const surplus = dead ?? this.#leastNeeded(links, subnet, history);
      if (!surplus) return undefined;
      this.#close(surplus);
    }
    // Rule `dials.mute`. A pong is quicker than a handshake, so a partition that loses it keeps this dial from opening.
    if (this.#mute) for (const link of this.#links.values()) link.ping();
    this.#dial(source, subnet, history.earlyRead?.(source));
    return source;
  }

  /** Rules `dials.turn` and `hedge.stalled`. */
  #leastNeeded(links: Link[], subnet: number, { waitedMs = 0, rejections }: History): Link | undefined {
    const foreign = links.find(({ source }) => !isGateway(source) && source.subnet !== subnet);
    const isToldToWait = !this.sources.isSmall && ((rejections?.size ?? 0) >= 2 || this.isStalled(subnet));
    if (foreign || (isToldToWait && waitedMs < PATIENCE_MS)) return foreign;
    const isSpent = (link: Link) => link.hasHadItsTurn || (link.isOpen && link.attempts.size === 0);
    const spent = waitedMs >= TURN_MS ? links.find(isSpent) : undefined;
    return spent ?? (links.at(-1)!.mayYieldEarly ? links.at(-1) : undefined);
  }

  #dial(source: Source, subnet: number, earlyRead?: Uint8Array): void {
    const isFree = this.#budget.hasFreeDial;
    this.#budget.spend(this.sources.tierOf(source));
    const events: ConnectionEvents = {
      onOpen: (handshakesMs) => {
        this.#mute?.add(source);
        link.onOpen();
        this.#onOpen(link, subnet, handshakesMs);
      },
      onResponse: (response) => {
        this.#mute = undefined;
        this.sources.members.noteAnswer(source);
        link.onResponse(response);
      },
      onFailure: (error) => {
        this.#failures += Number(isGateway(source));
        this.#close(link, error);
      },
    };
    const link: Link = new Link(source, this.connect(source.url, events, earlyRead), this.limits, isFree);
    link.isRefundable = !this.#dialed.has(source);
    this.#dialed.add(source);
    this.#links.set(source, link);
  }

  /**
   * Rule `dials.two`. The first connection to open ends the race, but only once before a good answer. Otherwise liars that open
   * quickly and then close could win it for ever.
   */
  #onOpen(link: Link, subnet: number, handshakesMs: number): void {
    const others = this.#serving(subnet).filter((other) => other !== link);
    const rivalMs = handshakesMs - this.limits.silenceMs("connect");
    this.limits.noteHandshakes(handshakesMs);
    this.limits.noteAnswer("connect", handshakesMs, others.some((it) => !it.isOpen) ? rivalMs : undefined);
    if (!this.#isUnproven && !others.some((it) => it.isOpen)) for (const loser of others) this.#close(loser);
    this.#isUnproven = true;
    for (const waiter of [...this.#waiting]) waiter.onChange(link.source);
    this.#closeIdleSoon();
  }

  /** The attempts hear of it later, because they may dial in turn. */
  #close(link: Link, error?: Error): void {
    const [{ source }, lost] = [link, [...link.attempts.values()]];
    const hadItsTurn = !error && link.isAlive && link.hasHadItsTurn;
    if (!link.isOpen) this.sources.members.noteFailure(source);
    link.socket.close();
    link.attempts.clear();
    this.#links.delete(source);
    this.sources.demote(source);
    queueMicrotask(() => {
      if (error) for (const waiter of [...this.#waiting]) waiter.onChange(source, error);
      for (const attempt of lost) attempt.onLoss(error, hadItsTurn);
    });
  }

  /** Later, because a request may be about to go to the same source again. */
  #closeIdleSoon(): void {
    queueMicrotask(() => this.#closeIdle());
  }

  /** Rule `hedge.close`. The primaries stay, and one spare gateway. With no gateway open, the oldest handshake stays too. */
  #closeIdle(): void {
    if (this.#waiting.size > 0) return;
    const { gateways } = this.sources;
    const gateway = gateways.find((it) => this.isOpen(it)) ?? [...this.#links.keys()].find(isGateway);
    const isRacing = this.#isUnproven && [...this.#links.values()].some((link) => link.attempts.size > 0);
    let spare: Link | undefined;
    for (const [source, link] of this.#links) {
      if (source === (isGateway(source) ? gateway : this.open(source.subnet!)[0]))
        link.spareUntilMs = undefined;
      else if (link.attempts.size === 0 && (link.isOpen || !isRacing)) {
        link.spareUntilMs ??= performance.now() + SPARE_KEPT_MS;
        if (!spare && isGateway(source) && link.isOpen && performance.now() < link.spareUntilMs) spare = link;
        else this.#close(link);
      }
    }
    clearTimeout(this.#spareTimer);
    if (!spare) return;
    this.#spareTimer = setTimeout(
      () => this.#closeIdle(),
      Math.ceil(spare.spareUntilMs! - performance.now()),
    );
    // In Node.js this timer must not keep the program alive.
    this.#spareTimer.unref?.();
  }
}
