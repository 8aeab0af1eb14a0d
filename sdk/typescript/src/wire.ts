// The requests, responses and outcomes of docs/api.md.

import { Reader, sized } from "./borsh.ts";
import { equal, join, littleEndian } from "./bytes.ts";
import { Invalid } from "./errors.ts";
import { readProof, type Proof, type Stamp, type Verified } from "./proof.ts";
import type { KeyRange } from "./witness.ts";

const FAILURES = [
  "Busy",
  "UnknownCell",
  "UnknownMethod",
  "OutOfGas",
  "Trapped",
  "OverQuota",
  "Invalid",
] as const;

/** Each rejection, the length of its fields, and whether asking again later is pointless. */
const REJECTIONS = [
  ["BadSignature", 0, true],
  ["WrongNetwork", 0, true],
  ["WrongSubnet", 2, true],
  ["UnknownCell", 8, true],
  ["NotOwner", 0, true],
  ["TenantFull", 0, true],
  ["NonceUsed", 8, true],
  ["NonceEarly", 8, false],
  ["Overloaded", 0, false],
  ["Unavailable", 0, false],
  ["Stale", 16, false],
  ["ReadTooLarge", 0, true],
] as const;

/** One replica's word, so its numbers are not worth keeping. It never proves that a call did not run. */
export interface Rejection {
  kind: (typeof REJECTIONS)[number][0];
  lasting: boolean;
}

/** A call's last verdict: the cell replied, the cell said no, or the platform undid the message. */
export type Verdict<Reply = Uint8Array, Refusal = Uint8Array> =
  | { kind: "replied"; reply: Reply }
  | { kind: "refused"; refusal: Refusal }
  | { kind: "failed"; failure: (typeof FAILURES)[number]; detail?: string };

/** A saved call. `given` is when the verdict was given, and `stamp` the certificate that proved it, maybe later. */
export type Outcome<Reply = Uint8Array, Refusal = Uint8Array> = Verdict<Reply, Refusal> & {
  seq: number;
  given: Stamp;
  stamp: Stamp;
};

export function encodeRead(heightMin: number, ranges: KeyRange[]): Uint8Array {
  const bounds = ranges.flatMap(({ start, end }) => [sized(start), sized(end)]);
  return join(littleEndian(heightMin, 8), littleEndian(ranges.length, 4), ...bounds);
}

/** The body of the answer to `POST /v1/call` or `POST /v1/read`. */
export function decodeResponse(bytes: Uint8Array): Proof | Rejection {
  return Reader.whole(bytes, (reader) => {
    switch (reader.variant(["Outcomes", "NotAccepted", "Read"])) {
      case "Outcomes":
        return readProof(reader);
      case "NotAccepted":
        reader.take(32);
        return readRejection(reader);
      case "Read":
        reader.u32();
        return reader.bool() ? readProof(reader) : readRejection(reader);
    }
  });
}

function readRejection(reader: Reader): Rejection {
  const [kind, fieldBytes, lasting] = reader.variant(REJECTIONS);
  reader.take(fieldBytes);
  return { kind, lasting };
}

/** Finds the last verdict of the call with this id. */
export function outcomeIn({ stamp, witness }: Verified, id: Uint8Array): Outcome {
  // Going by the key, since a cell can store a value that looks like a chunk.
  for (const { key, value } of witness.entries().filter(({ key }) => key.length === 13 && key[0] === 4)) {
    const height = new Reader(Uint8Array.from(key.subarray(1, 9)).reverse()).u64();
    const chunk = new Reader(value);
    const given = { subnet: stamp.subnet, height, timeUs: chunk.u64() };
    const outcomes = chunk.list(() => ({
      call: chunk.take(32),
      seq: chunk.u64(),
      verdict: readVerdict(chunk),
    }));
    for (const { call, seq, verdict } of outcomes) {
      if (verdict && equal(call, id)) return { ...verdict, seq, given, stamp };
    }
  }
  throw new Invalid("the proof has no verdict on this call");
}

function readVerdict(reader: Reader): Verdict | undefined {
  const kind = reader.variant(["accepted", "replied", "refused", "failed"]);
  if (kind === "accepted") return undefined;
  if (kind === "replied") return { kind, reply: reader.bytes() };
  if (kind === "refused") return { kind, refusal: reader.bytes() };
  const failure = reader.variant(FAILURES);
  const hasDetail = failure === "Trapped" || failure === "OverQuota" || failure === "Invalid";
  return hasDetail ? { kind, failure, detail: reader.string() } : { kind, failure };
}
