// `docs/vectors.json` is made by the Rust client's tests.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { parseCall, signCall } from "../src/call.ts";
import { Invalid } from "../src/errors.ts";
import { decode, decodeKey, encode, encodeKey, fromHex, parseCell, toHex } from "../src/index.ts";
import { Verifier, type Proof } from "../src/proof.ts";
import { decodeResponse, outcomeIn, type Rejection } from "../src/wire.ts";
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
  for (const { secret_key, cell, nonce, method, args, id, bytes } of vectors.calls) {
    const request = { cell: parseCell(cell), nonce, method, args: fromHex(args) };
    const call = signCall(fromHex(secret_key), fromHex(vectors.network.id), request);
    assert.deepEqual([toHex(call.id), toHex(call.bytes)], [id, bytes]);
    assert.deepEqual(parseCall(call.bytes), call);
  }
});

test("the same responses prove the same outcomes, or none", () => {
  const verifier = new Verifier(vectors.network);
  for (const { what, subnet, call, response, outcome } of vectors.outcomes) {
    const find = () =>
      outcomeIn(verifier.verify(subnet, decodeResponse(fromHex(response)) as Proof), fromHex(call));
    if (outcome === null) {
      assert.throws(find, Invalid, what);
    } else {
      const { seq, given, stamp, ...verdict } = find();
      assert.deepEqual(
        plain({ verdict, seq, height: given.height, time: given.timeUs, certified: stamp.height }),
        outcome,
        what,
      );
    }
  }
});

test("no byte of a response can be changed, or its end cut off", () => {
  const verifier = new Verifier(vectors.network);
  const bytes = fromHex(vectors.outcomes[0].response);
  const check = (bytes: Uint8Array) => verifier.verify(0, decodeResponse(bytes) as Proof);
  check(bytes);
  for (let at = 0; at < bytes.length; at++) {
    assert.throws(() => check(bytes.with(at, bytes[at] ^ 4)), Invalid, `byte ${at}`);
    assert.throws(() => check(bytes.subarray(0, at)), Invalid, `cut at ${at}`);
  }
});

test("rejections have the same names", () => {
  for (const { kind, response } of vectors.rejections) {
    assert.equal((decodeResponse(fromHex(response)) as Rejection).kind, kind);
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
