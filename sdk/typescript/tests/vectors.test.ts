// `docs/vectors.json` is made by the Rust client's tests.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { bigEndian } from "../src/bytes.ts";
import { parseCall, signCall } from "../src/call.ts";
import { digestOf } from "../src/interface.ts";
import { Invalid } from "../src/errors.ts";
import { decode, decodeKey, encode, encodeKey, fromHex, parseCell, Reader, toHex } from "../src/index.ts";
import { Verifier, type Verified } from "../src/proof.ts";
import { requireSalt } from "../src/time-requests.ts";
import { decodeResponses, encodeTimeRequest, readResponse, verdictsIn } from "../src/wire.ts";
import { Witness } from "../src/witness.ts";

const vectors = JSON.parse(readFileSync(new URL("../../../docs/vectors.json", import.meta.url), "utf8"));

/** As the vectors write values. */
function plain(value: unknown): unknown {
  const write = (_: string, part: unknown) => {
    if (typeof part === "bigint") return Number.isSafeInteger(Number(part)) ? Number(part) : String(part);
    return part instanceof Uint8Array ? toHex(part) : part;
  };
  return JSON.parse(JSON.stringify(value, write));
}

test("calls are signed to the same bytes", () => {
  for (const { secret_key, cell, nonce, method, args, salt, id, bytes } of vectors.calls) {
    const request = {
      cell: parseCell(cell),
      nonce,
      method,
      args: fromHex(args),
      salt: salt && fromHex(salt),
    };
    const call = signCall(fromHex(secret_key), fromHex(vectors.network.id), request);
    assert.deepEqual([toHex(call.id), toHex(call.bytes)], [id, bytes]);
    assert.deepEqual(parseCall(call.bytes), call);
  }
});

test("typed calls are signed to the same bytes", () => {
  for (const {
    secret_key,
    cell,
    nonce,
    method,
    args,
    salt,
    args_type,
    named,
    digest,
    id,
    bytes,
  } of vectors.typed_calls) {
    const argsType = digestOf(JSON.parse(args_type), named ? JSON.parse(named) : undefined);
    const request = {
      cell: parseCell(cell),
      nonce,
      method,
      args: fromHex(args),
      salt: fromHex(salt),
      argsType,
    };
    const call = signCall(fromHex(secret_key), fromHex(vectors.network.id), request);
    assert.deepEqual([argsType, call.id, call.bytes].map(toHex), [digest, id, bytes]);
    assert.deepEqual(parseCall(call.bytes), call);
  }
});

const verifier = new Verifier(vectors.network);

async function verified(subnet: number, bytes: Uint8Array): Promise<Verified> {
  const response = Reader.whole(bytes, readResponse);
  if (!("outcomes" in response)) throw new Invalid("this is not a proof of outcomes");
  return verifier.verify(subnet, response.outcomes);
}

test("the same responses prove the same outcomes, or none", async () => {
  for (const { what, subnet, call, response, outcome } of vectors.outcomes) {
    const find = async () => {
      const { stamp, witness } = await verified(subnet, fromHex(response));
      const shown = verdictsIn(subnet, witness).get(call);
      if (!shown || shown === "accepted") throw new Invalid("the proof has no last verdict on this call");
      const { callId, seq, given, ...verdict } = shown;
      assert.equal(callId, call);
      return plain({ verdict, seq, height: given.height, time: given.timeUs, certified: stamp.height });
    };
    if (outcome === null) await assert.rejects(find, Invalid, what);
    else assert.deepEqual(await find(), outcome, what);
  }
});

test("the time is asked for in the same bytes, and the same answers prove it", async () => {
  for (const { what, subnet, tag, salt, request, response, time } of vectors.times) {
    assert.equal(toHex(encodeTimeRequest(tag, subnet, fromHex(salt))), request, what);
    const decoded = Reader.whole(fromHex(response), readResponse);
    assert("answer" in decoded && decoded.key === tag, what);
    const { answer } = decoded;
    assert(!("lasting" in answer), what);
    const prove = async () => {
      const { stamp, witness } = await verifier.verify(subnet, answer);
      requireSalt(fromHex(salt), answer, witness);
      return stamp.timeUs;
    };
    if (time === null) await assert.rejects(prove, Invalid, what);
    else assert.equal(await prove(), time, what);
  }
});

test("no byte of a response can be changed, or its end cut off", async () => {
  const bytes = fromHex(vectors.outcomes[0].response);
  await verified(0, bytes);
  for (let at = 0; at < bytes.length; at++) {
    await assert.rejects(verified(0, bytes.with(at, bytes[at] ^ 4)), Invalid, `byte ${at}`);
    await assert.rejects(verified(0, bytes.subarray(0, at)), Invalid, `cut at ${at}`);
  }
});

test("a signature that is the identity, or outside the prime-order subgroup, is false", async () => {
  const bytes = fromHex(vectors.outcomes[0].response);
  const at = 1 + 82;
  // Adding a point of small order leaves the pairing as it was, so only the subgroup check can catch the second.
  const { Point } = bls12_381.G1;
  const orderThree = Point.fromAffine({ x: 0n, y: 2n });
  const { x, y } = Point.fromBytes(bytes.subarray(at, at + 48))
    .add(orderThree)
    .toAffine();
  const outside = bigEndian(x | (1n << 383n) | (2n * y > Point.Fp.ORDER ? 1n << 381n : 0n), 48);
  for (const signature of [bigEndian(3n << 382n, 48), outside]) {
    const forged = bytes.slice();
    forged.set(signature, at);
    await assert.rejects(verified(0, forged), /did not sign/);
  }
});

test("rejections have the same names", () => {
  for (const { kind, response } of vectors.rejections) {
    const decoded = Reader.whole(fromHex(response), readResponse);
    assert.equal("answer" in decoded && "kind" in decoded.answer && decoded.answer.kind, kind);
  }
});

test("witnesses have the same roots, and their gaps the same edges", () => {
  for (const vector of vectors.witnesses) {
    const witness = new Witness(fromHex(vector.witness));
    assert.equal(toHex(witness.root), vector.root);
    for (const { start, end, keys, resume } of vector.ranges) {
      const page = witness.range({ start: fromHex(start), end: fromHex(end) });
      assert.deepEqual(
        plain([page.entries.map(({ key }) => key), page.resume]),
        [keys, resume],
        `${start}..${end}`,
      );
    }
  }
  for (const { what, witness } of vectors.malformed_witnesses) {
    assert.throws(() => new Witness(fromHex(witness)), Invalid, what);
  }
});

test("the deepest witness that the rules allow fits on the stack", () => {
  const positions = Array.from({ length: 320 * 9 }, (_, i) => 16 * Math.floor(i / 9) + (i % 9));
  const branches = positions.flatMap((position) => [
    1,
    position & 255,
    position >> 8,
    5,
    ...new Uint8Array(32),
  ]);
  assert.equal(
    new Witness(Uint8Array.from([...branches, ...fromHex("020600010001006131")])).entries().length,
    1,
  );
});

test("values and keys have the same encodings", () => {
  for (const { type, json, borsh, key } of vectors.values) {
    const value = decode(type, fromHex(borsh));
    assert.deepEqual([plain(value), toHex(encode(type, value))], [json, borsh]);
    if (key !== null)
      assert.deepEqual([toHex(encodeKey(type, value)), decodeKey(type, fromHex(key))], [key, value]);
  }
});

test("a value that does not fit its type is never encoded", () => {
  for (const [type, value] of [
    ["u8", 256],
    ["u64", -1n],
    ["u32", 1.5],
    ["string", 7],
    ["bool", undefined],
  ] as const) {
    assert.throws(() => encode(type, value), TypeError);
  }
});

test("a rejection of an unknown kind is not lasting, and hides no later response", () => {
  const refusal = (tag: number, kind: number) => [2, tag, 0, 0, 0, 0, kind];

  assert.deepEqual(decodeResponses(Uint8Array.of(2, 0, 0, 0, ...refusal(1, 200), ...refusal(2, 11))), [
    { key: 1, answer: { kind: "Unknown", lasting: false } },
    { key: 2, answer: { kind: "ReadTooLarge", lasting: true } },
  ]);
});
