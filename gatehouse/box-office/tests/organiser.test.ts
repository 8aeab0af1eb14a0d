// The organiser's command and server, on four real nodes. The tests share one event.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { copyFileSync, mkdirSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import type { ServerResponse } from "node:http";
import { join } from "node:path";
import { before, test } from "node:test";
import { generateTypes, interfaceOf, NoOutcome, toHex, type Call } from "@tessellate/client";
import { patient, ROOT, scratch, tess } from "../../../sdk/typescript/tests/network.ts";
import { Fingerprints } from "../command/fingerprints.ts";
import { Tess } from "../command/tess.ts";
import { until } from "../drill/crowd.ts";
import { changed, EXAMPLE } from "../drill/organiser.ts";
import { Buyer } from "../shared/buyer.ts";
import { readCode } from "../shared/codes.ts";
import { ask } from "../shared/session.ts";
import { buyStanding, keyring, openSale, organiser, read } from "./sale.ts";

before(openSale);

test("one visitor with one card gets one account and one pass, and cannot take a section", async () => {
  const tries = await Promise.allSettled(Array.from({ length: 40 }, () => organiser.join("4111")));
  const joined = tries.flatMap((it) =>
    it.status === "fulfilled" ? [it.value] : (assert.match(it.reason.message, /already has a place/), []),
  );
  assert.equal(joined.length, 1);
  await assert.rejects(
    joined[0].buyer.order(0, 0, 8950, [0, 1, 2, 3, 4, 5, 6]),
    /more tickets than one buyer/,
  );

  const stranger = organiser.device();
  await assert.rejects(
    new Buyer(stranger).enrol("made-up", { name: "A", email: "a@b" }),
    /No card has been verified/,
  );
  await assert.rejects(stranger.needPass(), /has no account/);
  await assert.rejects(stranger.cell.call("place", { buyer: 0 }, patient()), /PassRequired/);
});

test("a card that was verified for one key cannot be put on another's account", async () => {
  const [{ buyer }, stranger] = [await organiser.join("4222"), new Buyer(organiser.device())];
  for (const reference of [
    toHex(buyer.session.key),
    new URL(stranger.cardPage()).searchParams.get("reference")!,
  ])
    await assert.rejects(
      buyer.enrol(organiser.provider.verify("4333", reference), { name: "A", email: "a@b" }),
      /No card/,
    );
  await assert.rejects(organiser.join("4333", { name: "two\nlines", email: "a@b" }), /Give a name/);
});

test("terms that clash with the sale are refused with their line, and nothing changes", async () => {
  await buyStanding("4444", "Ann");
  const [before, file] = [
    [read("terms"), read("sections")],
    readFileSync(join(scratch, "event.toml"), "utf8"),
  ];
  for (const [text, message] of [
    [changed(file, { opens: "2030-01-01 10:00:00" }), /new.toml:11: `opens` cannot change/],
    [file.replace('"Field"', '"Lawn"'), /new.toml:22: `section` number 2 has had orders/],
  ] as const) {
    writeFileSync(join(scratch, "new.toml"), changed(text, { title: '"Other"', price: 1 }));
    await assert.rejects(organiser.run("deploy", "--event=new.toml"), message);
  }
  for (const lost of ["network/gatehouse", "network/gatehouse/event-summer.key"].map((it) =>
    join(scratch, it),
  )) {
    renameSync(lost, `${lost}.away`);
    await assert
      .rejects(organiser.run("deploy"), /deployed from another folder/)
      .finally(() => renameSync(`${lost}.away`, lost));
  }
  assert.deepEqual([read("terms"), read("sections")], before);
});

test("the largest venue can be deployed and amended beside another event", async () => {
  const section = (index: number) =>
    `[[section]]\nname = "${String(index).padEnd(48, "x")}"\nprice = 1\nrows = 50\nseats_per_row = 50\n`;
  const head = changed(EXAMPLE.split("[[section]]")[0], {
    id: '"arena"',
    title: `"${"t".repeat(200)}"`,
    venue: `"${"v".repeat(200)}"`,
  });
  writeFileSync(join(scratch, "arena.toml"), head + Array.from(Array(200).keys(), section).join(""));
  for (const word of [/^Created/, /^Updated/])
    assert.match((await organiser.run("deploy", "--event=arena.toml")).stdout, word);
});

test("the organiser restores an account, erases its details and removes a gate", async () => {
  const [{ number }, phone, gate] = [
    await buyStanding("4555", "Cleo"),
    new Buyer(organiser.device()),
    organiser.device(),
  ];
  assert.match((await organiser.run("report")).stdout, /,Cleo,/);
  await assert.rejects(
    organiser.run("forget", `winter/${number}`, "--confirm"),
    /should look like summer\/17/,
  );
  await organiser.run("forget", `summer/${number}`, "--confirm");
  assert.match(
    (await organiser.run("report")).stdout,
    new RegExp(`^summer/${number}/0/0,[^,]+,,,Field`, "m"),
  );

  await organiser.run("restore", `summer/${number}`, toHex(phone.session.key));
  await assert.rejects(organiser.run("add-gate", toHex(gate.key), "x".repeat(1000)), /a name is too long/);
  await organiser.run("add-gate", toHex(gate.key), "null");
  await phone.recode(0, 1);
  const admit = () =>
    gate
      .call("admit", { code: readCode(phone.code(number, 0, 0))! })
      .then((it) => it.kind === "refused" && it.refusal);
  assert.equal(await admit(), false);
  await organiser.run("remove-gate", "null");
  assert.equal(await admit(), "NotAGate");
});

test("a charge that went through, but was answered with 400, is asked about again and gives its ticket", async (t) => {
  const { ledger } = organiser.provider;
  const before = ledger.length;
  t.mock.method(organiser.provider, "afterPayment", () =>
    t.mock.method(
      organiser.provider,
      "send",
      (response: ServerResponse) => void response.writeHead(400).end(),
      { times: 1 },
    ),
  );
  await buyStanding("4777", "Eve");
  assert.equal(ledger.length, before + 1);
  assert.match(readFileSync(join(scratch, "serve.log"), "utf8"), /`charged` refused the answer 400/);
});

test("a second event is not deployed from a folder that has another issuer of passes", async () => {
  const [folder, file] = [join(scratch, "rehearsal"), readFileSync(join(scratch, "event.toml"), "utf8")];
  mkdirSync(join(folder, "gatehouse"), { recursive: true, mode: 0o700 });
  for (const name of ["network.json", "user.key"])
    copyFileSync(join(scratch, "network", name), join(folder, name));
  writeFileSync(join(folder, "gatehouse/passes.key"), "07".repeat(32), { mode: 0o600 });
  writeFileSync(join(scratch, "new.toml"), changed(file, { id: '"winter"' }));
  await assert.rejects(organiser.run("deploy", "--event=new.toml", `--dir=${folder}`), /from another folder/);
  assert.doesNotMatch((await organiser.run("deploy")).stdout, /restart/);
});

test("a deploy whose cell cannot be built changes no price", async () => {
  const [before, file] = [read("sections"), readFileSync(join(scratch, "event.toml"), "utf8")];
  writeFileSync(join(scratch, "new.toml"), changed(file, { price: 1 }));
  const withoutTarget = `#!/bin/sh\nCARGO_TARGET_DIR=/dev/null/target exec '${organiser.place.tess}' "$@"\n`;
  writeFileSync(join(scratch, "tess"), withoutTarget, { mode: 0o700 });
  await assert.rejects(organiser.run("deploy", "--event=new.toml", "--tess=./tess"));
  assert.deepEqual(read("sections"), before);
});

test("forgetting a buyer leaves no key, whichever cards and devices the buyer has tried", async () => {
  const before = keyring();
  const { buyer, number } = await organiser.join("4811");
  await buyer.enrol(organiser.verify(buyer, "4812"), { name: "Fay", email: "f@example.org" });
  await assert.rejects(organiser.join("4812"), /already has a place/);
  assert.notDeepEqual(keyring(), before);
  await organiser.run("forget", `summer/${number}`, "--confirm");
  assert.deepEqual(keyring(), before);
});

test("the public store has nothing that a guess at a card's number could be compared with", async () => {
  const { number } = await organiser.join("4821");
  const sha256 = (text: string) => createHash("sha256").update(text).digest("hex");
  const [stored] = await until<string[]>("the card", async () =>
    read("fingerprints").find(([, buyer]: [string, number]) => buyer === number),
  );
  assert(!sha256(`summer/${sha256("4821")}`).includes(stored.slice(-16)));

  const withKey = (folder: string) =>
    new Fingerprints(new Tess({ dir: join(scratch, folder), tenant: "1", tess: "" }), "summer").of(
      sha256("4821"),
    );
  mkdirSync(join(scratch, "stranger/gatehouse"), { recursive: true });
  writeFileSync(join(scratch, "stranger/gatehouse/event-summer.key"), "07".repeat(32));
  assert.deepEqual(
    ["network", "stranger"].map((it) => withKey(it) === stored),
    [true, false],
  );
});

test("a setup's id and a buyer's public key do not change that buyer's address", async () => {
  const [buyer, contact] = [new Buyer(organiser.device()), { name: "Gil", email: "g@example.org" }];
  const setup = organiser.verify(buyer, "4831");
  const number = await buyer.enrol(setup, contact);
  const forged = { key: buyer.session.key, setup, contact: { ...contact, email: "stranger@example.org" } };
  await assert.rejects(ask(organiser.site, "enrol", forged), /Only the device/);
  assert.equal(await buyer.enrol(setup, contact), number);
});

test("no cell of the report is a formula, wherever a spreadsheet splits its lines", async () => {
  await buyStanding("4841", `=0;=1;"+2; @3;-4;Hal`);
  const { stdout } = await organiser.run("report");
  assert.match(stdout, /Hal/);
  const pieces = stdout.split(/[,;\t\n]/).map((it) => it.replace(/^[\s"]+/, ""));
  assert.deepEqual(
    pieces.filter((it) => /^[-=+@]/.test(it)),
    [],
  );
});

// Bug 2003.
test("an order whose verdict has expired is told from the cell", async (t) => {
  const { buyer } = await organiser.join("4851");
  const { client } = buyer.session.cell;
  const call = client.call.bind(client);
  const unheard: typeof call = async (cell, method, args, options) => {
    let stored!: Call;
    await call(cell, method, args, {
      ...options,
      beforeForgetting: async () => void ([stored] = client.stored()),
    });
    throw new NoOutcome(stored, "unknown", { kind: "NonceUsed", lasting: true });
  };
  t.mock.method(client, "call", unheard);

  await buyer.order(0, 1, 4599, [null]);

  await assert.rejects(buyer.order(0, 1, 4599, [null, null]), /No answer to that can be found/);
});

// Bug 2009.
test("a pass is not refused from a state that is older than the device has seen", async () => {
  const body = JSON.stringify({ key: toHex(organiser.device().key), seen: 2 ** 40 });
  const headers = { "content-type": "application/json" };
  assert.equal((await fetch(`${organiser.site}/api/pass`, { method: "POST", headers, body })).status, 503);
});

test("the report fails if the provider is a penny out", async () => {
  await buyStanding("4666", "Dan");
  organiser.provider.ledger.at(-1)!.amount++;
  await assert.rejects(organiser.run("report"), {
    code: 3,
    message: /only the provider has the charge .* of 46.00 GBP/,
  });
});

test("the pages' types are those of the cell", () => {
  tess("build", join(ROOT, "gatehouse/cells/event"), `--out=${join(scratch, "event.wasm")}`);
  const generated = generateTypes("EventCell", interfaceOf(readFileSync(join(scratch, "event.wasm"))));
  assert.equal(
    readFileSync(new URL("../shared/event-cell.ts", import.meta.url), "utf8"),
    generated,
    "run `tess-types EventCell` again",
  );
});
