// The scripted exchanges that `tess_client::solo` is held to as well. Its tests say what the fields mean.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { describe, it } from "node:test";
import { join, littleEndian } from "../src/bytes.ts";
import { Client, parseCell } from "../src/index.ts";
import {
  chunkOf,
  gateways,
  messageOf,
  NOT_ACCEPTED,
  OUTCOMES,
  proofOf,
  witnessOf,
  type Serve,
} from "./make-believe.ts";

interface Exchange {
  name: string;
  gateways: [handshakeMs: number, answer: number | "swallows" | "rejects"][];
  dials: number;
  asked: number[];
}

const FILE = new URL("../../../crates/client/tests/exchanges.json", import.meta.url);
const [NOTHING, NONCE_EARLY] = [new Uint8Array(), 7];

describe("a new client's call", { concurrency: true }, () => {
  for (const exchange of JSON.parse(readFileSync(FILE, "utf8")) as Exchange[])
    it(exchange.name, async (t) => {
      const scriptOf = (dialled: number) =>
        exchange.gateways[Math.min(dialled, exchange.gateways.length - 1)];
      const [dials, asked] = [[] as number[], new Set<number>()];
      const serve: Serve = (call, send, _, dialled) => {
        assert(call.kind === "call" && dialled !== undefined);
        asked.add(dialled);
        const [, answer] = scriptOf(dialled);
        if (answer === "swallows") return;
        if (answer === "rejects")
          return send(messageOf([join([NOT_ACCEPTED], call.id, [NONCE_EARLY], littleEndian(0, 8))]));
        setTimeout(
          send,
          answer,
          messageOf([join([OUTCOMES], proofOf(10, witnessOf([chunkOf(10, call.id, NOTHING)])))]),
        );
      };
      const { network, close } = await gateways(
        serve,
        undefined,
        12,
        (it) => (dials.push(it), scriptOf(it)[0]),
      );
      t.after(close);
      const client = new Client(network, { trustedTimeMs: Date.now(), roundTripMs: 500 });

      const { kind } = await client.call(parseCell("0.1.1"), "add", NOTHING);

      assert.deepEqual([kind, dials.length, [...asked].sort()], ["replied", exchange.dials, exchange.asked]);
    });
});
