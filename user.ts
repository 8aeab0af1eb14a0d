// node user.mjs NETWORK.json CELL FIRST_ID   a user of the TypeScript client. It prints one line of JSON for each thing that it is told.
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Cell, Client, newSecretKey, parseCell } from "@tessellate/client";
import { query, watchQuery } from "@tessellate/client/query";
import { Bank } from "./bank.ts";

const [file, id, first] = process.argv.slice(2);
const client = new Client(JSON.parse(readFileSync(file, "utf8")), { secretKey: newSecretKey() });
const bank = new Cell(client, parseCell(id), Bank);
const say = (event) => console.log(JSON.stringify(event, (_, it) => (typeof it === "bigint" ? Number(it) : it)));
const text = (cell) => cell && `${cell.subnet}.${cell.tenant}.${cell.number}`;
const wait = () => ({ signal: AbortSignal.timeout(15_000) });
let [next, floor] = [Number(first), 0];
const opened: string[] = [];
process.stdin.on("end", () => process.exit(0)).resume();

async function again(pauseMs, job) {
  for (;;) {
    await job().catch((error) => say({ what: "error", name: error.name, why: String(error.message).slice(0, 200) }));
    await sleep(pauseMs);
  }
}
function audited(answer, floor, how) {
  const { steps, is_sound, is_indexed } = answer.reply ?? {};
  say({ what: "audit", how, floor, verdict: answer.kind, steps, is_sound, is_indexed, failure: answer.failure });
  return steps ?? 0;
}
again(100, async () => {
  const id = next++;
  say({ what: "begin", id });
  const outcome = await bank.call("transfer", { id }, wait());
  say({ what: "ended", id, verdict: outcome.kind, value: outcome.reply ?? outcome.refusal ?? outcome.failure });
  floor = Math.max(floor, outcome.reply ?? 0);
});
again(700, async () => {
  const before = floor;
  const steps = audited(await query(bank, "audit", {}, wait()), before, "query");
  floor = Math.max(floor, steps);
});
again(1000, async () => {
  let last = 0;
  for await (const answer of watchQuery(bank, "audit", {}, wait())) {
    last = Math.max(last, audited(answer, last, "watch"));
    await sleep(1000);
  }
});
again(300, async () => {
  const name = `b${Math.floor(Date.now() / 1500) - Math.floor(Math.random() ** 3 * 40)}`;
  const began = Date.now();
  const outcome = await bank.call("open", { name }, wait());
  if (outcome.kind === "replied") say({ what: "member", name, cell: text(outcome.reply[0]), is_new: outcome.reply[1], took: (Date.now() - began) / 1000 }), opened.push(name);
  const earlier = opened[Math.floor(Math.random() * opened.length)];
  if (earlier) say({ what: "named", name: earlier, cell: text(await client.named(1, "branch", earlier, wait())) });
});
