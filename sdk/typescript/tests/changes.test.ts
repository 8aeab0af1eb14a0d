// A client that has only the founding file, on a network that has since gained a subnet.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { copyFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { littleEndian } from "../src/bytes.ts";
import { Client, newSecretKey, parseCell } from "../src/index.ts";
import { network, patient, ROOT, scratch, TESS, tess } from "./network.ts";

test("a client learns a new subnet's key from one that it knows", async (t) => {
  const [client, cell] = [new Client(network, { secretKey: newSecretKey() }), parseCell("1.1.1")];
  const add = (n: number) => client.call(cell, "add", littleEndian(n, 8), patient());
  await assert.rejects(add(1), /this network has no subnet 1/);

  const inNew = (file: string) => join(scratch, "new", file);
  const asNewcomer = (...words: string[]) =>
    execFileSync(TESS, [`--dir=${inNew("")}`, ...words], { stdio: "pipe" });
  const [host, port] = network.subnets[0].members[0].api.split(":");
  const addresses = [`--peer=${host}:${Number(port) + 100}`, `--api=${host}:${Number(port) + 101}`];
  const entry = asNewcomer("keygen", "--name=new", "--subnet=1", ...addresses);
  writeFileSync(inNew("roster.toml"), entry);
  copyFileSync(join(scratch, "network/network.json"), inNew("network.json"));
  writeFileSync(inNew("node.toml"), "network = 'network.json'\nidentity = 'identity.json'\ndata = 'data'");
  asNewcomer("ceremony", inNew("roster.toml"), "--add-subnet");
  const node = spawn(TESS, ["node", `--config=${inNew("node.toml")}`], { stdio: "ignore" });
  t.after(() => node.kill("SIGKILL"));
  tess("govern", "propose", `--out=${inNew("order.json")}`, "subnet", inNew("subnet.json"));
  for (const step of ["sign", "submit"]) tess("govern", step, inNew("order.json"));
  tess("admit", "1", "--subnet=1", "--name=dev", `--owner=${JSON.parse(tess("whoami")).key}`);
  tess("deploy", join(ROOT, "examples/counter"), "--subnet=1");

  const replies = (await Promise.all([add(2), add(3)])).map((it) => it.kind === "replied" && it.reply[0]);
  assert.deepEqual(replies, [2, 5]);
  assert.equal((await new Client(network).readCell(cell, [], patient())).stamp.subnet, 1);
  assert.equal(network.subnets.length, 1);

  // Bug 830. This tenant is on the added subnet alone.
  tess("admit", "2", "--subnet=1", "--name=house", `--owner=${JSON.parse(tess("whoami")).key}`);
  tess("deploy", join(ROOT, "testing/cells/lots"), "--subnet=1", "--tenant=2");
  tess("family", join(ROOT, "testing/cells/lot"), "--creator=lots", "--tenant=2");
  tess("call", "--tenant=2", "lots", "open", "clock");
  assert.equal((await new Client(network).named(2, "lot", "clock", patient()))?.subnet, 1);

  // A family of the first subnet puts new names on the added one. The client remembers its first list.
  tess("deploy", join(ROOT, "testing/cells/lots"), "--subnet=0");
  const subnetOfNew = async (name: string, subnets: string) => {
    tess("family", join(ROOT, "testing/cells/lot"), "--creator=lots", `--subnets=${subnets}`);
    const { cell: lot, height } = JSON.parse(tess("call", "lots", "open", name)).value;
    client.see(lot.subnet, Number(height));
    client.see(0, (await new Client(network).read(0, [], patient())).stamp.height);
    return (await client.named(1, "lot", name, patient()))?.subnet;
  };
  assert.deepEqual([await subnetOfNew("clock", "0"), await subnetOfNew("vase", "1")], [0, 1]);
  for (const asker of [client, new Client(network)]) {
    const found = ["clock", "vase", "bowl"].map((name) => asker.named(1, "lot", name, patient()));
    assert.deepEqual(
      (await Promise.all(found)).map((it) => it?.subnet),
      [0, 1, undefined],
    );
  }
});
