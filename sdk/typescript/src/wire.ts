// The requests, responses and outcomes of docs/reference/api.md.

import { Reader, sized } from "./borsh.ts";
import { join, littleEndian, toHex } from "./bytes.ts";
import { Invalid } from "./errors.ts";
import { readCertificate, readProof, type Proof, type Stamp } from "./proof.ts";
import type { KeyRange, Witness } from "./witness.ts";

const [CALL, CERTIFICATE, CALL_WITH_PASS, QUERY, SUBSCRIBE, UNSUBSCRIBE, TIME] = [0, 2, 4, 5, 6, 7, 9];
const PATH_STEPS_MAX = 64;
/** The bit of a range's first length which says that limits follow the range. */
const HAS_LIMITS = 2 ** 31;
/** The bit beside it which says that the range is read from its end. */
const IS_REVERSED = 2 ** 30;
const NO_LIMIT = 2 ** 32 - 1;
const READ_AT = ["Newest", "Retained", "Exactly", "AnyAge"] as const;

const FAILURES = [
  "Busy",
  "UnknownCell",
  "UnknownMethod",
  "OutOfGas",
  "Trapped",
  "OverQuota",
  "Invalid",
] as const;
/** `Unfinished` is encoded as an `Invalid` whose text begins with this. */
const UNFINISHED = "the call's earlier steps stand, but a later one failed: ";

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
  ["HeightNotRetained", 8, false],
  ["BadPass", 0, true],
  ["Suspended", 0, true],
  ["PassRequired", 0, true],
  ["Importing", 0, true],
  ["Paused", 0, false],
] as const;

/** A range, of which only the first `limit` entries are wanted. */
export interface Selection extends KeyRange {
  limit?: number;
  /** Whether it is read from its end, so that those are its last entries, the last one first. */
  reverse?: boolean;
}

/** A selection whose proof may also stop once it shows `bytes` of keys and values. */
export interface Asked extends Selection {
  bytes?: number;
}

/** One source's word, so its numbers are not worth keeping. It never proves that a call did not run. */
export interface Rejection {
  kind: (typeof REJECTIONS)[number][0] | "Unknown";
  lasting: boolean;
}

/** A call's last verdict: the cell replied, the cell said no, or a handler failed. */
export type Verdict<Reply = Uint8Array, Refusal = Uint8Array> =
  { kind: "replied"; reply: Reply } | { kind: "refused"; refusal: Refusal } | Failed;

/** The call has changed nothing, unless it is `Unfinished`. Then its earlier steps stand, and `detail` says why a later one failed. */
export type Failed = { kind: "failed"; failure: (typeof FAILURES)[number] | "Unfinished"; detail?: string };

/** A saved call. `given` is when the verdict was given, and `stamp` the certificate that proved it, maybe later. */
export type Outcome<Reply = Uint8Array, Refusal = Uint8Array> = Verdict<Reply, Refusal> & {
  /** In hex, as `tess trace` takes it. */
  callId: string;
  seq: number;
  given: Stamp;
  stamp: Stamp;
  /** If the call named the type of its arguments, the digest of the type in which the reply or refusal is written. */
  type?: Uint8Array;
};

/** What a source says to one request. */
export type Answer = Proof | Rejection;

/** An answer for the request with this tag or call id, or a proof of the outcomes of any number of calls. */
export type Response = { key: number | string; answer: Answer; isUpdate?: true } | { outcomes: Proof };

/** What a witness says of one call: its last verdict, or only that it has taken its nonce. */
export type Shown = (Verdict & Pick<Outcome, "callId" | "seq" | "given">) | "accepted";

/** A message of the socket that holds one request. */
export function encodeMessage(request: Uint8Array): Uint8Array<ArrayBuffer> {
  return join(littleEndian(1, 4), request);
}

export function encodeCall(call: Uint8Array, pass?: Uint8Array): Uint8Array {
  return pass ? join([CALL_WITH_PASS], sized(call), sized(pass)) : join([CALL], sized(call));
}

export function encodeQuery(
  tag: number,
  subnet: number,
  at: (typeof READ_AT)[number],
  height: number,
  ranges: Asked[],
): Uint8Array {
  const when = join([READ_AT.indexOf(at)], littleEndian(height, 8));
  return join([QUERY], littleEndian(tag, 4), littleEndian(subnet, 2), when, encodeRanges(ranges));
}

export function encodeSubscribe(
  tag: number,
  subnet: number,
  heightMin: number,
  intervalMs: number,
  ranges: Asked[],
): Uint8Array {
  const when = join(littleEndian(heightMin, 8), littleEndian(Math.round(intervalMs), 4));
  return join([SUBSCRIBE], littleEndian(tag, 4), littleEndian(subnet, 2), when, encodeRanges(ranges));
}

/** Asks a replica for its newest certificate. That comes as a proof with no witness. */
export function encodeCertificateRequest(tag: number): Uint8Array {
  return join([CERTIFICATE], littleEndian(tag, 4), [0]);
}

export function encodeTimeRequest(tag: number, subnet: number, salt: Uint8Array): Uint8Array {
  return join([TIME], littleEndian(tag, 4), littleEndian(subnet, 2), salt);
}

export function encodeUnsubscribe(tag: number): Uint8Array {
  return join([UNSUBSCRIBE], littleEndian(tag, 4));
}

function encodeRanges(ranges: Asked[]): Uint8Array {
  const encode = ({ start, end, limit, bytes, reverse }: Asked) => {
    if (limit === undefined && bytes === undefined && !reverse) return join(sized(start), sized(end));
    const limits = [limit, bytes].map((most = NO_LIMIT) => littleEndian(Math.min(most, NO_LIMIT), 4));
    return join(
      littleEndian(start.length + HAS_LIMITS + (reverse ? IS_REVERSED : 0), 4),
      start,
      sized(end),
      ...limits,
    );
  };
  return join(littleEndian(ranges.length, 4), ...ranges.map(encode));
}

/** A message of the socket. */
export function decodeResponses(bytes: Uint8Array, countMax = Infinity): Response[] {
  if (new Reader(bytes).u32() > countMax) throw new Invalid("there are more responses than were asked for");
  return Reader.whole(bytes, (reader) => reader.list(() => readResponse(reader)));
}

export function readResponse(reader: Reader): Response {
  const kind = reader.variant(["Outcomes", "NotAccepted", "Read", "Certificate", "Status", "Update", "Time"]);
  switch (kind) {
    case "Outcomes":
      return { outcomes: readProof(reader) };
    case "NotAccepted":
      return { key: toHex(reader.take(32)), answer: readRejection(reader) };
    case "Read":
    case "Update": {
      const response = {
        key: reader.u32(),
        answer: reader.bool() ? readProof(reader) : readRejection(reader),
      };
      return kind === "Update" && "claim" in response.answer ? { ...response, isUpdate: true } : response;
    }
    case "Certificate":
      return {
        key: reader.u32(),
        answer: reader.bool()
          ? { ...readCertificate(reader), witness: new Uint8Array() }
          : { kind: "Unavailable", lasting: false },
      };
    case "Time":
      return { key: reader.u32(), answer: reader.bool() ? readTimeProof(reader) : readRejection(reader) };
    default:
      throw new Invalid(`no ${kind} was asked for`);
  }
}

function readTimeProof(reader: Reader): Proof {
  const path = reader.list(() => ({ isBefore: reader.bool(), sibling: reader.take(32) }));
  if (path.length > PATH_STEPS_MAX) throw new Invalid("the path to a proof of the time is too long");
  return { ...readProof(reader), path };
}

function readRejection(reader: Reader): Rejection {
  // Rule `api.new-rejections`.
  const [kind, fieldBytes, lasting] = REJECTIONS.at(reader.u8()) ?? (["Unknown", 0, false] as const);
  reader.take(fieldBytes);
  return { kind, lasting };
}

/** The calls that a witness speaks of, by their ids in hex. */
export function verdictsIn(subnet: number, witness: Witness): Map<string, Shown> {
  const verdicts = new Map<string, Shown>();
  // Going by the key, since a cell can store a value that looks like a chunk.
  for (const { key, value } of witness.entries().filter(({ key }) => key.length === 13 && key[0] === 4)) {
    const height = new Reader(Uint8Array.from(key.subarray(1, 9)).reverse()).u64();
    const chunk = new Reader(value);
    const given = { subnet, height, timeUs: chunk.u64() };
    chunk.list(() => {
      const [id, seq, verdict] = [toHex(chunk.take(32)), chunk.u64(), readVerdict(chunk)];
      // Chunks are in order of height, so a last verdict replaces an `Accepted`.
      verdicts.set(id, verdict ? { ...verdict, callId: id, seq, given } : "accepted");
    });
  }
  return verdicts;
}

function readVerdict(reader: Reader): Verdict | undefined {
  const kind = reader.variant(["accepted", "replied", "refused", "failed"]);
  if (kind === "accepted") return undefined;
  if (kind === "replied") return { kind, reply: reader.bytes() };
  if (kind === "refused") return { kind, refusal: reader.bytes() };
  return readFailure(reader);
}

export function readFailure(reader: Reader): Failed {
  const [kind, failure] = ["failed", reader.variant(FAILURES)] as const;
  const hasDetail = failure === "Trapped" || failure === "OverQuota" || failure === "Invalid";
  if (!hasDetail) return { kind, failure };
  const detail = reader.string();
  return failure === "Invalid" && detail.startsWith(UNFINISHED)
    ? { kind, failure: "Unfinished", detail: detail.slice(UNFINISHED.length) }
    : { kind, failure, detail };
}
