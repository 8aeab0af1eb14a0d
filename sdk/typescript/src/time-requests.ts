// Rules `fresh.asked` and `fresh.ask-again`: asking a subnet for a certificate that cannot be older than the request.
//
// **`fresh.asked`.** A client without an estimate asks for the time with its first read or subscription of a
// subnet. That request is hedged like a read, and has a call's limit. Reads wait for it, but calls and their
// nonces do not. While it reads, the client asks anew every ten minutes.
//
// The answer's height raises `fresh.floor`. Its block time counts from when the salt was drawn, so a source
// that holds the answer back only makes states look older. The client keeps the lower of that time and its
// former estimate, even a trusted one, unless the answer shows the former to be behind. See
// journal/time-call.md.
//
// **`fresh.ask-again`.** A client that has an estimate asks only after a proof that is not fresh, so a page
// with the shop's time sends nothing while all is well. It asks only on open connections, has one request
// under way for each subnet, and draws at most one salt in 10 s, jittered.
//
// In TypeScript a time request goes wherever a read waits, and has no hedges or dials of its own. A salt
// lasts 30 s, and the answer raises `fresh.floor` only if reads waited for it. A read whose wait ends first
// is marked as stale.
//
// **`fresh.kept-call`.** A store may refuse a verdict's height, and the verdict is still told. So a
// TypeScript client keeps a call in its store until that has the height. One that starts with a kept call
// asks for the time, and shows nothing of that subnet until the answer has raised `fresh.floor`. If such a
// call leaves the store before then, a note takes its place.

import { blake3 } from "@noble/hashes/blake3.js";
import { equal, join } from "./bytes.ts";
import { jittered } from "./dials.ts";
import { Invalid } from "./errors.ts";
import type { Freshness } from "./freshness.ts";
import type { Attempt } from "./link.ts";
import type { Memory } from "./memory.ts";
import type { Proof, Verifier } from "./proof.ts";
import type { Source } from "./sources.ts";
import type { Transport } from "./transport.ts";
import { encodeTimeRequest, type Answer } from "./wire.ts";
import type { Witness } from "./witness.ts";

const SALT_BYTES = 32;
const SALT_GAP_MS = 10_000;
const SALT_LASTS_MS = 30_000;
/** For a source that has rejected a request without which the client cannot read. */
const REPEAT_MS = { first: 500, max: 8000 };

/** One salt, and the sources that have had it. */
interface Request {
  salt: Uint8Array;
  drawnMs: number;
  /** Every copy so far, since the answer counts from the first that was written. */
  copies: Attempt[];
  /** Each source's last copy, and when it may have another. */
  sources: Map<Source, { attempt: Attempt; againMs: number }>;
  expiry: ReturnType<typeof setTimeout>;
}

/** Throws `Invalid` unless the proof's path leads from the salt to a value in its verified witness. */
export function requireSalt(salt: Uint8Array, { path = [] }: Proof, witness: Witness): void {
  const root = path.reduce(
    (hash, { isBefore, sibling }) => blake3(isBefore ? join(sibling, hash) : join(hash, sibling)),
    salt,
  );
  if (!witness.entries().some(({ value }) => equal(value, root)))
    throw new Invalid("the proof of the time lacks the request's salt");
}

/**
 * The time requests to one subnet. They go only where a read of that subnet waits, so they have no dials or hedges of their own, and
 * a client has one salt under way however many reads it makes.
 */
export class TimeRequests {
  /** Each hears of the answer. */
  readonly listeners = new Set<() => void>();
  /** Rule `fresh.kept-call`. Whether an earlier visit may have shown a height that it could not store. */
  isFloorUnknown: boolean;
  readonly #doubtItem: string;
  #request?: Request;
  #nextSaltMs = 0;

  constructor(
    private readonly context: {
      transport: Transport;
      verifier: Verifier;
      freshness: Freshness;
      memory: Memory;
    },
    private readonly subnet: number,
    hadCall: boolean,
  ) {
    this.#doubtItem = `doubt.${subnet}`;
    this.isFloorUnknown = hadCall || Boolean(context.memory.tryGet(this.#doubtItem));
  }

  /** Rule `fresh.kept-call`. For when a call leaves the store with no verdict, though it may be the only sign of an earlier one. */
  storeDoubt(): void {
    if (this.isFloorUnknown) this.context.memory.trySet(this.#doubtItem, () => "yes");
  }

  /** Whether no proof can be accepted as fresh before an answer. */
  get isNeeded(): boolean {
    return this.isFloorUnknown || !this.context.freshness.canJudge(this.subnet);
  }

  /** How long the present request has had no answer, if there is one. */
  get waitedMs(): number | undefined {
    return this.#request && performance.now() - this.#request.drawnMs;
  }

  /** It does nothing if that source has no connection or has had the request, or if a new salt is not due. */
  askAt(source: Source): void {
    const { transport } = this.context;
    if (!transport.isLinked(source)) return;
    if (!this.#request && (this.isNeeded || performance.now() >= this.#nextSaltMs)) this.#draw();
    const request = this.#request;
    if (!request || performance.now() < (request.sources.get(source)?.againMs ?? 0)) return;
    const key = transport.newTag();
    const attempt: Attempt = {
      source,
      key,
      bytes: encodeTimeRequest(key, this.subnet, request.salt),
      onAnswer: (answer) => this.#onAnswer(request, attempt, answer),
      onLoss: () => request.sources.delete(source),
    };
    request.copies.push(attempt);
    request.sources.set(source, { attempt, againMs: Infinity });
    transport.send(attempt);
  }

  /** Withdraws the request, so that it keeps no connection open. */
  cancel(): void {
    clearTimeout(this.#request?.expiry);
    for (const { attempt } of this.#request?.sources.values() ?? []) this.context.transport.remove(attempt);
    this.#request = undefined;
  }

  #draw(): void {
    const [salt, drawnMs] = [crypto.getRandomValues(new Uint8Array(SALT_BYTES)), performance.now()];
    const expiry = setTimeout(() => this.cancel(), SALT_LASTS_MS);
    // In Node.js this timer must not keep the program alive.
    expiry.unref?.();
    this.#request = { salt, drawnMs, copies: [], sources: new Map(), expiry };
    // A first answer may have been held up, so the request that would correct it need not wait.
    this.#nextSaltMs = this.isNeeded ? 0 : drawnMs + jittered(SALT_GAP_MS);
  }

  #onAnswer(request: Request, attempt: Attempt, answer: Answer): void {
    const { source } = attempt;
    this.context.transport.remove(attempt);
    if (!("lasting" in answer)) {
      this.#take(request, answer).catch((error) => {
        if (error instanceof Invalid) this.context.transport.disconnect(source, error);
        else request.sources.delete(source);
      });
    } else if (this.isNeeded) {
      const rejections = request.copies.filter((it) => it.source === source).length;
      const pauseMs = jittered(Math.min(REPEAT_MS.max, REPEAT_MS.first * 2 ** (rejections - 1)));
      request.sources.set(source, { attempt, againMs: performance.now() + pauseMs });
    }
  }

  async #take(request: Request, proof: Proof): Promise<void> {
    const { verifier, freshness, memory } = this.context;
    const { stamp, witness } = await verifier.verify(this.subnet, proof, () => this.#request === request);
    requireSalt(request.salt, proof, witness);
    if (this.#request !== request) return;
    this.cancel();
    const sentMs = request.copies.reduce(
      (first, { writtenMs = first }) => Math.min(first, writtenMs),
      Infinity,
    );
    // An answer that only corrects the estimate must not overtake the reads that are under way.
    if (this.isNeeded) memory.see(this.subnet, stamp.height);
    freshness.noteAnswer(stamp, sentMs);
    if (memory.tryGet(this.#doubtItem) && memory.hasStoredSeen(this.subnet))
      memory.trySet(this.#doubtItem, () => "");
    this.isFloorUnknown = false;
    for (const listener of [...this.listeners]) listener();
  }
}
