// One connection, the requests that wait on it, and what the client has learned there. See docs/design/client-policy.md.
//
// **`socket.pings`.** TCP may take minutes to notice a partition's end. So a request that has had its first
// hedge *pings* a connection that has been silent for 3 s, or for 1 s if it has never spoken. A dial that was
// not free begins with a ping. A ping is a `Query` for subnet 65535, which any source refuses at once.
//
// An open connection is *alive* unless that answer takes over 1.5 s, plus the limit for opening. In
// TypeScript, every 8 kB of waiting requests add a second. A connection that is not alive is *dead* if it has
// never spoken, or has been silent for a turn. So is a dial that has not opened in a turn.

import { toHex } from "./bytes.ts";
import type { Connection } from "./connection.ts";
import type { Awaited, Limits } from "./limits.ts";
import type { Source } from "./sources.ts";
import { encodeQuery, type Answer, type Response } from "./wire.ts";

/** Rule `dials.turn`. */
export const TURN_MS = 10_000;
const SHORT_TURN_MS = 3000;
/** Rule `socket.pings`. */
const PING_AFTER_MS = { neverHeard: 1000, heard: 3000 };
const PONG_MS = 1500;
const SLOWEST_UPLOAD_BYTES_A_MS = 8;
/** Any source refuses a read of a subnet that does not exist at once, and no attempt has this tag. */
const PING = encodeQuery(0, 0xffff, "Newest", 0, []);
const [ID_BYTES, ID_START_BYTES, MISSES_MAX] = [32, 3, 1000];

/** One request at one source. */
export interface Attempt {
  source: Source;
  /** What its responses carry: a tag, or a call's id in hex. */
  key: number | string;
  bytes: Uint8Array;
  /** When it was first written to an open connection. */
  writtenMs?: number;
  onAnswer(answer: Answer): void;
  /** The connection has gone. There is no error if the client closed it. Unless it `hadItsTurn`, the source may yet answer the request on another. */
  onLoss(error: Error | undefined, hadItsTurn: boolean): void;
}

export type Socket = Pick<Connection, "url" | "isOpen" | "send" | "close" | "fail">;

/** A connection, open or opening. */
export class Link {
  readonly attempts = new Map<Attempt["key"], Attempt>();
  readonly dialedMs = performance.now();
  /** When it was dialled, or last gave a good answer. */
  turnFromMs = this.dialedMs;
  /** The kinds of request that it has answered well. */
  readonly proven = new Set<Awaited>();
  /** The subnets of which its last word was that they are unavailable, or an old proof. */
  readonly stalled = new Set<number>();
  /** Until when it may be the spare. It is set when the link is no longer needed. */
  spareUntilMs?: number;
  /** Rule `dials.budget`. Whether this is the client's first dial to the source, and has not been refunded. */
  isRefundable = false;
  /** When it opened or last spoke, or was given a request while it had none. */
  #quietSinceMs = this.dialedMs;
  #hasSpoken = false;
  /** When it was pinged, if it has said nothing since. */
  #pingedMs?: number;

  constructor(
    readonly source: Source,
    readonly socket: Socket,
    private readonly limits: Limits,
    /** Rule `dials.budget`. A client that has to wait for its dials is in trouble. */
    private readonly wasFree: boolean,
  ) {}

  get isOpen(): boolean {
    return this.socket.isOpen;
  }

  /** Rule `socket.pings`. It is open, and not late with the answer to a ping. */
  get isAlive(): boolean {
    const dueMs = (this.#pingedMs ?? Infinity) + PONG_MS + this.limits.silenceMs("connect");
    return this.isOpen && performance.now() < dueMs + this.#uploadMs;
  }

  /** Rule `socket.pings`. One that has spoken may be only slow, so it has a whole turn to speak again. */
  get isDead(): boolean {
    if (this.isAlive) return false;
    const isOnlyLate = !this.isOpen || this.#hasSpoken;
    return !isOnlyLate || performance.now() >= this.#quietSinceMs + TURN_MS + this.#uploadMs;
  }

  /** Rule `dials.turn`. */
  get hasHadItsTurn(): boolean {
    return this.isOpen && performance.now() >= this.turnFromMs + TURN_MS;
  }

  /** Rule `dials.turn`. The free dials come together, so their turns would all end together, and late. */
  get mayYieldEarly(): boolean {
    return this.isOpen && this.wasFree && performance.now() >= this.turnFromMs + SHORT_TURN_MS;
  }

  /** Writes the attempt now, or as soon as the connection is open. */
  send(attempt: Attempt): void {
    if (this.isOpen && this.attempts.size === 0) this.#quietSinceMs = performance.now();
    this.attempts.set(attempt.key, attempt);
    if (!this.isOpen) return;
    this.socket.send(attempt.bytes);
    attempt.writtenMs ??= performance.now();
  }

  onOpen(): void {
    this.#quietSinceMs = performance.now();
    // Rule `socket.pings`. This tells a dead connection from one that has much to send.
    if (!this.wasFree) this.ping();
    for (const attempt of this.attempts.values()) this.send(attempt);
  }

  onResponse(response: Response): void {
    [this.#quietSinceMs, this.#hasSpoken, this.#pingedMs] = [performance.now(), true, undefined];
    for (const [key, answer] of answersIn(response, this.attempts)) this.attempts.get(key)?.onAnswer(answer);
  }

  pingIfSilent(): void {
    if (this.attempts.size === 0) return;
    const limitMs = this.#hasSpoken ? PING_AFTER_MS.heard : PING_AFTER_MS.neverHeard;
    if (performance.now() >= this.#quietSinceMs + limitMs) this.ping();
  }

  /** It does nothing unless the connection is open and has answered its last ping. */
  ping(): void {
    if (!this.isOpen || this.#pingedMs !== undefined) return;
    this.#pingedMs = performance.now();
    this.socket.send(PING);
  }

  /** A ping waits behind large requests. This counts whole seconds, so that ordinary ones add nothing. */
  get #uploadMs(): number {
    const bytes = [...this.attempts.values()].reduce((sum, { bytes }) => sum + bytes.length, 0);
    return this.isOpen ? 1000 * Math.floor(bytes / SLOWEST_UPLOAD_BYTES_A_MS / 1000) : 0;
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
