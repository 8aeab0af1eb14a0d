// Getting one good answer out of a subnet in which up to f replicas may be dead, mute or lying.

import { join } from "./bytes.ts";
import { Invalid, Rejected, Unanswered } from "./errors.ts";
import { faultsTolerated } from "./network.ts";
import type { Proof } from "./proof.ts";
import { decodeResponse, type Rejection } from "./wire.ts";

const RESPONSE_BYTES_MAX = 4 * 1024 * 1024;
/** A little longer than a replica itself waits for a verdict. */
const ATTEMPT_MS_MAX = 32_000;
const PAUSE_MS_FIRST = 50;
const PAUSE_MS_MAX = 2000;

/** Something that the client worked around. */
export interface Trouble {
  subnet: number;
  member: number;
  kind: "unreachable" | "rejected" | "lied";
  detail: string;
}

export interface Question<T> {
  path: "call" | "read";
  /** Made anew for each replica, since the height that a read needs may have risen. */
  attempt(): { body: Uint8Array; accept(proof: Proof): T | Rejection };
  /** How long a healthy replica should need. After that, f more are asked. */
  hedgeMs: number;
  signal?: AbortSignal;
}

export class Replicas {
  readonly faults: number;
  /** Members, best first. A call stays with the replica that served the last, so that they arrive in order. */
  #order: number[];

  constructor(
    readonly subnet: number,
    private readonly addresses: string[],
    private readonly fetcher: typeof fetch,
    private readonly onTrouble: (trouble: Trouble) => void,
  ) {
    this.faults = faultsTolerated(addresses.length);
    const first = Math.floor(Math.random() * addresses.length);
    this.#order = addresses.map((_, i) => (first + i) % addresses.length);
  }

  /**
   * Works in lanes, each of which tries one replica after another. Silence opens f more lanes; since at most f
   * replicas can hold a lane up, one always moves on. There are never more, as copies only burden a slow subnet.
   */
  ask<T extends object>(question: Question<T>): Promise<T> {
    const untried = [...this.#order];
    const rejecters = new Map<string, Set<number>>();
    let lastTrouble: string | undefined;
    let failures = 0;

    return untilSettled<T>(
      question.signal,
      () => new Unanswered(this.subnet, lastTrouble),
      (signal, resolve, reject) => {
        const lane = async () => {
          while (!signal.aborted) {
            const member = untried.shift()!;
            const { body, accept } = question.attempt();
            const answer = await this.#attempt(member, question.path, body, signal, accept);
            if (signal.aborted) return;
            if ("value" in answer) {
              this.#order = [member, ...this.#order.filter((other) => other !== member)];
              return resolve(answer.value);
            }
            this.#order = [...this.#order.filter((other) => other !== member), member];
            this.onTrouble({ subnet: this.subnet, member, kind: answer.kind, detail: answer.detail });
            lastTrouble = answer.detail;
            untried.push(member);
            if (answer.rejection?.lasting) {
              const agreeing = (rejecters.get(answer.detail) ?? new Set<number>()).add(member);
              rejecters.set(answer.detail, agreeing);
              if (agreeing.size > this.faults) return reject(new Rejected(answer.rejection));
            }
            // The first f failures may all be faulty replicas'. Any more are the subnet's, which needs time.
            if (++failures > this.faults) await sleep(pauseMs(failures - this.faults), signal);
          }
        };
        lane().catch(reject);
        void sleep(question.hedgeMs, signal).then(() => {
          for (let i = 0; i < this.faults; i++) lane().catch(reject);
        });
      },
    );
  }

  /** Sends a read to every member, and returns the first 2f + 1 proofs, unverified. At least f + 1 are honest. */
  poll(body: Uint8Array, signal?: AbortSignal): Promise<Proof[]> {
    const proofs: Proof[] = [];
    const unanswered = () => new Unanswered(this.subnet, `${proofs.length} replicas answered`);
    return untilSettled(signal, unanswered, (wanted, resolve) => {
      this.#order.forEach(async (member) => {
        // Node.js takes more than ten listeners on one signal for a leak.
        const signal = AbortSignal.any([wanted]);
        for (let failures = 1; !signal.aborted; failures++) {
          const answer = await this.#attempt(member, "read", body, signal, (proof) => proof);
          if (!("value" in answer)) await sleep(pauseMs(failures), signal);
          else return proofs.push(answer.value) > 2 * this.faults && resolve([...proofs]);
        }
      });
    });
  }

  async #attempt<T extends object>(
    member: number,
    path: string,
    body: Uint8Array,
    signal: AbortSignal,
    accept: (proof: Proof) => T | Rejection,
  ): Promise<{ value: T } | (Pick<Trouble, "kind" | "detail"> & { rejection?: Rejection })> {
    let bytes;
    try {
      bytes = await this.#post(`${this.addresses[member]}/v1/${path}`, body, signal);
    } catch (error) {
      return { kind: "unreachable", detail: (error as Error).message };
    }
    if (signal.aborted) return { kind: "unreachable", detail: "no longer wanted" };
    try {
      const response = decodeResponse(bytes);
      const value = "lasting" in response ? response : accept(response);
      return "lasting" in value ? { kind: "rejected", detail: value.kind, rejection: value } : { value };
    } catch (error) {
      if (error instanceof Invalid) return { kind: "lied", detail: error.message };
      throw error;
    }
  }

  #post(url: string, body: Uint8Array, wanted: AbortSignal): Promise<Uint8Array> {
    const { fetcher } = this;
    return untilSettled(
      wanted,
      () => new Error("no longer wanted"),
      async (signal, resolve, reject) => {
        void sleep(ATTEMPT_MS_MAX, signal).then(() => reject(new Error("silence")));
        const response = await fetcher(url, { method: "POST", body: join(body), signal, redirect: "error" });
        if (!response.ok || !response.body) throw new Error(`HTTP status ${response.status}`);
        const chunks: Uint8Array[] = [];
        for (let stream = response.body.getReader(), size = 0; size <= RESPONSE_BYTES_MAX;) {
          const { value } = await stream.read();
          if (!value) return resolve(new Uint8Array(await new Blob(chunks as BlobPart[]).arrayBuffer()));
          chunks.push(value);
          size += value.length;
        }
        throw new Error("the response is too long");
      },
    );
  }
}

function pauseMs(failures: number): number {
  return Math.min(PAUSE_MS_MAX, PAUSE_MS_FIRST * 2 ** (failures - 1)) * (0.5 + Math.random() / 2);
}

/** Runs `work` with a signal that fires once it has settled or `outer` fires, so that nothing outlives it. */
function untilSettled<T>(
  outer: AbortSignal | undefined,
  cutShort: () => Error,
  work: (
    signal: AbortSignal,
    resolve: (value: T) => void,
    reject: (error: unknown) => void,
  ) => void | Promise<void>,
): Promise<T> {
  const inner = new AbortController();
  let giveUp: () => void;
  return new Promise<T>((resolve, reject) => {
    giveUp = () => reject(cutShort());
    if (outer?.aborted) return giveUp();
    outer?.addEventListener("abort", giveUp);
    work(inner.signal, resolve, reject)?.catch(reject);
  }).finally(() => {
    outer?.removeEventListener("abort", giveUp);
    inner.abort();
  });
}

/** Ends early, and quietly, if `signal` fires. */
export function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, signal?.aborted ? 0 : ms);
    signal?.addEventListener("abort", wake);
  });
}
