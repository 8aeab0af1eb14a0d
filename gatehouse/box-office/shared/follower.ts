// How one buyer's page keeps up with its event and its account.
//
// A page is *live* while it needs to be: it then has a connection, one feed that all pages share and one of its own. Otherwise it
// *rests*. It has no connection then, and now and again verifies a proof of the event that the organiser's server relays to all.

import type { Passkey, Seen } from "@tessellate/client";
import { placeOf, turnMs } from "./draw.ts";
import { eventViews, nextPollInMs, type Entries, type EventViews } from "./event-views.ts";
import { msOf, type Account, type Order } from "./event.ts";
import { sleep, type Session } from "./session.ts";
import { Watch } from "./watch.ts";

export const EVERY_MS = { expecting: 200, live: 2_000, resting: Infinity };
/** What takes longer than this has met trouble, which the quick updates of a whole crowd would make worse. */
const EXPECTING_MS_MAX = 3_000;
/** One watch takes no more ranges. */
const KEYS_WATCHED = 7;
/** A page connects at a random time in this span before its turn. */
const LEAD_MS = { least: 2_000, most: 10_000 };
/** With fewer buyers than this, only pages that wait for their turn rest. */
const CROWD = 1_000;
/** In a crowd, a page whose turn has come rests once nobody has touched it for this long. */
const IDLE_MS = 120_000;
/** A page that rests without an account looks for one when it is touched, but no more often than this. */
const LOOK_GAP_MS = 20_000;
/** A page that rests says that it is out of date once a poll has taken this long. */
const POLL_MS_MAX = 8_000;
/** If the date has gained this much on the monotonic clock, the device has slept. */
const SLEEP_MS_MIN = 2_000;
const RELAY = { tries: 3, tryMs: 2_000, pauseMs: 500, ageMsMax: 10_000 };
/** A timer takes no more than 24 days. */
const TIMER_MS_MAX = 60_000;

export type AccountViews = [
  account: Account | undefined,
  orders: Entries<[number, number], Order>,
  passkeys: { keys: Passkey[] } | undefined,
  heldSince: bigint | undefined,
  voided: Entries<[number, number, number], null>,
  cardGivenMs: bigint | undefined,
  erased: null | undefined,
];

interface Polling {
  sinceMs: number;
  timer?: ReturnType<typeof setTimeout>;
  /** Between polls, how far the date was ahead of the monotonic clock when the last one ended. */
  dateOffsetMs?: number;
}

/** What the buyer is doing. */
export interface Activity {
  /** Waiting for the answer to something. */
  isBusy: boolean;
  isChoosing: boolean;
}

export class Follower {
  readonly event: Watch<EventViews>;
  /** For each of the device's keys, the account that it holds. */
  readonly holder: Watch<(number | undefined)[]>;
  readonly account: Watch<AccountViews>;
  readonly #leadMs = LEAD_MS.least + Math.random() * (LEAD_MS.most - LEAD_MS.least);
  #activity: Activity = { isBusy: false, isChoosing: false };
  /** The height that the page had seen when it ceased to be busy. What it did then may show no sooner. */
  #neededHeight = 0;
  #touchedMs: number;
  #expectingFromMs?: number;
  #place?: { of: string; place: number };
  #isReady = false;
  #isStopped = false;
  #timer?: ReturnType<typeof setTimeout>;
  /** It is set from a touch of a page that rests without an account, until the page looks for one. */
  #lookTimer?: ReturnType<typeof setTimeout>;
  /** It is set while the page rests. */
  #polling?: Polling;

  /** `keys` are the public keys of the device, with the session's first. */
  constructor(
    private readonly session: Session,
    private readonly keys: Uint8Array[],
    private readonly onChange: () => void,
    onFailure: (error: Error) => void,
  ) {
    const watch = <T>(): Watch<T> => new Watch<T>(() => this.#changed(), onFailure);
    [this.event, this.holder, this.account] = [watch(), watch(), watch()];
    this.#touchedMs = session.nowMs();
  }

  get number(): number | undefined {
    return this.holder.seen?.values[0];
  }

  /** From 0, once the queue is drawn. */
  get place(): number | undefined {
    const [draw, { number }] = [this.event.seen?.values[4], this];
    if (!draw || number === undefined) return undefined;
    const of = `${number}/${draw.entrants}/${draw.seed}`;
    if (this.#place?.of !== of) this.#place = { of, place: placeOf(draw, number) };
    return this.#place.place;
  }

  get msUntilTurn(): number {
    const [[terms, , , , draw] = [], { place }] = [this.event.seen?.values, this];
    return place === undefined ? Infinity : turnMs(draw!, place, terms!) - this.session.nowMs();
  }

  get isResting(): boolean {
    return this.#polling !== undefined;
  }

  /** While it rests, when it last knew its account. Only the event is relayed. */
  get restingSinceMs(): number | undefined {
    return this.#polling?.sinceMs;
  }

  get isStale(): boolean {
    return [this.event, this.account, ...(this.#hasAccount ? [] : [this.holder])].some(
      (it) => it.seen?.isStale,
    );
  }

  /** Starts following, and is told of each change in what the buyer does. */
  follow(activity: Activity): void {
    const { client, id } = this.session.cell;
    if (this.#activity.isBusy && !activity.isBusy) this.#neededHeight = client.seen(id.subnet);
    this.#activity = activity;
    this.#review();
  }

  /** The buyer has tapped or typed, or the page has come back into view. */
  touch(): void {
    this.#touchedMs = this.session.nowMs();
    const polling = this.#polling;
    // Sleep stops the timer of the next poll, and the clock by which the page counts down.
    if (polling && dateOffsetMs() - (polling.dateOffsetMs ?? Infinity) > SLEEP_MS_MIN)
      this.#pollLater(polling, 0);
    if (polling && !this.#hasAccount) {
      const waitMs = polling.sinceMs + LOOK_GAP_MS - this.#touchedMs;
      if (waitMs <= 0) return this.lookAgain();
      this.#lookTimer ??= setTimeout(() => this.lookAgain(), waitMs);
    }
    this.#review();
  }

  /** Goes live until it has heard of its account once more. */
  lookAgain(): void {
    const { client, id } = this.session.cell;
    this.#neededHeight = client.seen(id.subnet) + 1;
    this.#review();
  }

  stop(): void {
    this.#isStopped = true;
    this.#review();
  }

  /** What was only remembered does not count, since the key may hold another account by now. */
  get #hasAccount(): boolean {
    const holder = this.account.seen?.values[0]?.holder;
    return this.account.hasHeard && holder?.join() === this.session.key.join();
  }

  /** Whether the account is about to change, or has yet to show what the page did. */
  get #isExpecting(): boolean {
    const isOpen = ([, { payment, tickets }]: AccountViews[1][number]): boolean =>
      payment === "Pending" || tickets.some((it) => it.refund === "Pending");
    if (!this.#hasAccount) return this.holder.isBehind(this.#neededHeight);
    return this.account.isBehind(this.#neededHeight) || this.account.seen!.values[1].some(isOpen);
  }

  /** How long it stays live if this is above 0, and otherwise minus how long it stays at rest, unless something changes. */
  get #liveForMs(): number {
    const own = this.#hasAccount ? this.account : this.holder;
    const isKnown = own.seen?.isStale === false && (this.#hasAccount || this.number === undefined);
    const isActive = this.#activity.isBusy || this.#activity.isChoosing;
    if (!this.event.hasHeard || !isKnown || this.#isExpecting || isActive) return Infinity;
    const [isCrowd, { msUntilTurn }] = [(this.event.seen!.values[6] ?? 0) >= CROWD, this];
    if (!this.#hasAccount) return isCrowd ? -Infinity : Infinity;
    if (msUntilTurn > this.#leadMs) return this.#leadMs - msUntilTurn;
    const leftMs = Math.max(msUntilTurn, this.#touchedMs - this.session.nowMs()) + IDLE_MS;
    return !isCrowd ? Infinity : leftMs > 0 ? leftMs : -Infinity;
  }

  #changed(): void {
    this.#review();
    this.onChange();
  }

  #review(): void {
    const liveForMs = this.#isStopped ? -Infinity : this.#liveForMs;
    this.#watch(liveForMs <= 0 ? EVERY_MS.resting : EVERY_MS.live);
    clearTimeout(this.#timer);
    if (Number.isFinite(liveForMs))
      this.#timer = setTimeout(() => this.#changed(), Math.min(Math.abs(liveForMs), TIMER_MS_MAX));
    if (liveForMs > 0 || this.#isStopped) {
      clearTimeout(this.#polling?.timer);
      clearTimeout(this.#lookTimer);
      this.#polling = this.#lookTimer = undefined;
    } else if (!this.#polling) this.#pollLater((this.#polling = { sinceMs: this.session.nowMs() }));

    if (liveForMs <= 0) return this.session.cell.client.disconnect();
    if (this.#isReady || !this.#hasAccount || this.msUntilTurn > this.#leadMs) return;
    this.#isReady = true;
    // Pay does whatever this has left undone.
    this.session.getReady().catch(() => {});
  }

  #watch(everyMs: number): void {
    const [{ cell, key }, { number }] = [this.session, this];
    this.#expectingFromMs = this.#isExpecting ? (this.#expectingFromMs ?? performance.now()) : undefined;
    const isQuick = performance.now() - (this.#expectingFromMs ?? -Infinity) < EXPECTING_MS_MAX;
    const ownEveryMs = everyMs === EVERY_MS.live && isQuick ? EVERY_MS.expecting : everyMs;
    this.event.follow(cell, everyMs, (options) => cell.watch(eventViews(cell), options));
    // The account shows when it has passed to another key, so it takes this watch's place.
    this.holder.follow(key, this.#hasAccount ? EVERY_MS.resting : ownEveryMs, (options) =>
      cell.watch(
        this.keys.slice(0, KEYS_WATCHED).map((it) => cell.entry("holders", it)),
        options,
      ),
    );
    this.account.follow(
      number,
      ownEveryMs,
      number === undefined
        ? undefined
        : (options) =>
            cell.watch(
              [
                cell.entry("accounts", number),
                cell.map("orders", { from: [number, 0], to: [number + 1, 0] }),
                cell.entry("passkeys", number),
                cell.entry("held_since", key),
                cell.map("voided", { from: [number, 0, 0], to: [number + 1, 0, 0] }),
                cell.entry("given_ms", number),
                cell.entry("erased", number),
              ],
              options,
            ),
    );
  }

  #pollLater(
    polling: Polling,
    inMs: number = nextPollInMs(this.event.seen!.values, this.session.nowMs()),
  ): void {
    const show = (seen: Seen<EventViews> | undefined): void => {
      this.event.seen = seen ?? { ...this.event.seen!, isStale: true };
      this.#changed();
    };
    const poll = async (): Promise<void> => {
      polling.dateOffsetMs = undefined;
      polling.timer = setTimeout(() => show(undefined), POLL_MS_MAX);
      const seen = await this.#readEvent().catch(() => undefined);
      if (this.#polling !== polling) return;
      clearTimeout(polling.timer);
      show(seen);
      if (this.#polling === polling) this.#pollLater(polling);
    };
    clearTimeout(polling.timer);
    [polling.timer, polling.dateOffsetMs] = [setTimeout(poll, inMs), dateOffsetMs()];
  }

  /** If the organiser's servers give nothing true and recent, it asks the network, so they cannot keep a buyer from a turn. */
  async #readEvent(): Promise<Seen<EventViews>> {
    const { cell } = this.session;
    for (let tries = 0; tries < RELAY.tries; tries++) {
      const seen = await this.session
        .fetchEventProof(AbortSignal.timeout(RELAY.tryMs))
        .then((proof) => cell.readRelayed(eventViews(cell), proof))
        .catch(() => undefined);
      // A page that rests is always some seconds behind, and says that it is out of date only when it can learn nothing.
      if (seen && this.session.nowMs() - msOf(BigInt(seen.stamp.timeUs)) <= RELAY.ageMsMax)
        return { ...seen, isStale: false };
      await sleep(RELAY.pauseMs * (0.5 + Math.random()));
    }
    return cell.read(eventViews(cell));
  }
}

function dateOffsetMs(): number {
  return Date.now() - performance.now();
}
