import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { Cell, Client, interfaceOf, type CellId } from "../src/index.ts";
import { homeOf } from "../src/named.ts";
import { deploy, network, patient, ROOT, scratch, tess } from "./network.ts";

test("a page opens a lot, another finds it by name, and the name outlives the cell", async () => {
  const houseFor = await deploy("../testing/cells/lots");
  const [ann, bob] = [new Client(network), new Client(network)];
  const [house, module] = [houseFor(ann), join(scratch, "lot.wasm")];
  assert.equal(await bob.named(1, "lot", "horloge à poids", patient()), undefined);
  tess("build", join(ROOT, "testing/cells/lot"), `--out=${module}`);
  tess("family", module, `--creator=0.1.${house.id.number}`);
  const lotFor = (client: Client, id: CellId) => new Cell(client, id, interfaceOf(readFileSync(module)));

  const numbers = new Set<number>();
  for (const amount of [5, 6]) {
    const opened = await house.call("open", { name: "horloge à poids" }, patient());
    assert.ok(opened.kind === "replied");
    const { cell, height } = opened.reply as { cell: CellId; height: bigint };
    bob.see(cell.subnet, Number(height));
    assert.deepEqual(await bob.named(1, "lot", "horloge à poids", patient()), cell);
    assert.equal((await lotFor(bob, cell).call("bid", { amount }, patient())).kind, "replied");

    const closed = await lotFor(ann, cell).call("close", {}, patient());
    assert.ok(closed.kind === "replied");
    assert.equal(Number((closed.reply as { amount: bigint }).amount), amount);
    assert.equal(await ann.named(1, "lot", "horloge à poids", patient()), undefined);
    bob.see(cell.subnet, closed.stamp.height);
    await assert.rejects(bob.call(cell, "bid", new Uint8Array(8), patient()), {
      rejection: { kind: "UnknownCell", lasting: true },
    });
    numbers.add(cell.number);
  }
  assert.equal(numbers.size, 2);
  assert.deepEqual(bob.resume(), [], "a call to a deleted cell is kept for ever");
});

test("a name has the home that replicas give it", () => {
  assert.deepEqual(
    ["clock", "vase", "été", "0"].map((name) => homeOf([3, 5, 7, 11, 13, 17, 19], name)),
    [7, 13, 5, 13],
  );
});

// Bug 843.
test("a stale proof does not show that a member is absent", async () => {
  const client = new Client(network);
  const read = client.read.bind(client);
  client.read = async (...asked) => ({ ...(await read(...asked)), isStale: true });

  await assert.rejects(client.named(1, "lot", "vase", patient()), { name: "Unanswered" });
});

// Bug 4003. The subnet that has lost the later list answers first.
test("a name that has two cells leads to neither", async () => {
  const client = new Client({ ...network, subnets: [network.subnets[0], network.subnets[0]] });
  const family = (...lists: number[]) =>
    lists.length === 1
      ? [1, 0, 0, 0, 0, 0]
      : [1, 0, 0, 128, 1, 0, ...Array(36).fill(0), 1, 0, 0, 0, 1, 0, 0, 0, 0, 0];

  client.read = async (subnet) => {
    await new Promise((resolve) => setTimeout(resolve, subnet));
    const rows = [subnet === 0 ? family(0) : family(0, 1), [7, 0, 0, 0], undefined, undefined];
    const pages = rows.map((row) => ({
      entries: row ? [{ key: new Uint8Array(), value: new Uint8Array(row) }] : [],
    }));
    return { isStale: false, pages } as never;
  };

  await assert.rejects(client.named(1, "lot", "vase"), { name: "TwoCells" });
});
