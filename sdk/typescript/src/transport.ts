// A client's connections, and the requests that wait on each. The numbered rules are those of docs/client-policy.md.

import { Connection } from "./connection.ts";
import { Invalid } from "./errors.ts";
import type { Source, Sources } from "./sources.ts";
import { verdictsIn, type Answer, type Response } from "./wire.ts";

/** The handshakes of a client at the distance for which the time limits were chosen. */
const USUAL_HANDSHAKES_MS = 90;

/** One request at one source. */
export interface Attempt {
  source: Source;
  /** What its responses carry: a tag, or a call's id in hex. */
  key: number | string;
  bytes: Uint8Array;
  onSent(): void;
  onAnswer(answer: Answer): void;
  onFailure(error: Error): void;
}

/** Opens connections when attempts need them, passes each response to its attempt, and closes what is not needed. */
export class Transport {
  readonly #links = new Map<Source, { connection: Connection; attempts: Map<Attempt["key"], Attempt> }>();
  readonly #handshakesMs = new Map<Source, number>();
  #lastTag = 0;

  constructor(readonly sources: Sources) {}

  /** Rule H1. It takes two sources, so that one cannot lengthen the limits by being slow. */
  get distanceMs(): number {
    if (this.#handshakesMs.size < 2) return 0;
    return Math.max(0, Math.min(...this.#handshakesMs.values()) - USUAL_HANDSHAKES_MS);
  }

  newTag(): number {
    return (this.#lastTag = (this.#lastTag + 1) % 2 ** 32);
  }

  isConnected(source: Source): boolean {
    return this.#links.has(source);
  }

  /** Sends the attempt now, or as soon as its connection is open. It waits there until it is removed. */
  send(attempt: Attempt): void {
    const { connection, attempts } = this.#links.get(attempt.source) ?? this.#connect(attempt.source);
    attempts.set(attempt.key, attempt);
    if (!connection.isOpen) return;
    connection.send(attempt.bytes);
    attempt.onSent();
  }

  /** Stops waiting. The source is sent `cancellation`, if there is one. */
  remove(attempt: Attempt, cancellation?: Uint8Array): void {
    const link = this.#links.get(attempt.source);
    if (!link?.attempts.delete(attempt.key)) return;
    if (cancellation) link.connection.send(cancellation);
    // Later, because the request may be about to go to the same source again.
    queueMicrotask(() => this.closeIdle({ keepPrimaries: true }));
  }

  /** Rule H3. Fails every attempt at a source that lied. */
  disconnect(source: Source, lie: Invalid): void {
    this.#links.get(source)?.connection.fail(lie);
  }

  /** Rule C5. */
  closeIdle({ keepPrimaries }: { keepPrimaries: boolean }): void {
    for (const [source, { connection, attempts }] of this.#links) {
      if (attempts.size > 0 || (keepPrimaries && this.sources.isPrimary(source))) continue;
      connection.close();
      this.#links.delete(source);
    }
  }

  #connect(source: Source) {
    const attempts = new Map<Attempt["key"], Attempt>();
    const connection = new Connection(source.url, {
      onOpen: (handshakesMs) => {
        this.#handshakesMs.set(source, Math.min(handshakesMs, this.#handshakesMs.get(source) ?? Infinity));
        for (const attempt of [...attempts.values()]) this.send(attempt);
      },
      onResponse: (response) => {
        for (const [key, answer] of answersIn(response)) attempts.get(key)?.onAnswer(answer);
      },
      onFailure: (error) => {
        this.#links.delete(source);
        this.sources.demote(source);
        const failed = [...attempts.values()];
        attempts.clear();
        for (const attempt of failed) attempt.onFailure(error);
      },
    });
    const link = { connection, attempts };
    this.#links.set(source, link);
    return link;
  }
}

/** One proof of outcomes may answer several calls. */
function answersIn(response: Response): [Attempt["key"], Answer][] {
  if ("key" in response) return [[response.key, response.answer]];
  const { claim, claimedWitness } = response.outcomes;
  return [...verdictsIn(claim.subnet, claimedWitness).keys()].map((id) => [id, response.outcomes]);
}
