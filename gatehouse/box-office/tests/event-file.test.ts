import assert from "node:assert/strict";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { readEvent } from "../command/event-file.ts";
import { changed, EXAMPLE } from "../drill/organiser.ts";

const folder = mkdtempSync(join(tmpdir(), "event-"));
after(() => rmSync(folder, { recursive: true }));

function read(text: string | Buffer) {
  writeFileSync(join(folder, "event.toml"), text);
  const { mistake, ...event } = readEvent(join(folder, "event.toml"));
  return event;
}

test("prices are exact in each currency's smallest unit", () => {
  for (const [currency, price, amount] of [
    ["GBP", "19.99", 1999],
    ["GBP", "1_020.1", 102010],
    ["eur", '"4.35"', 435],
    ["JPY", "5000", 5000],
    ["KWD", "1.250", 1250],
    ["XCG", "12.50", 1250],
    ["HUF", "9900", 990000],
  ] as const)
    assert.equal(
      read(changed(EXAMPLE.replace("45.99", "46"), { currency: `"${currency}"`, price })).sections[0].price,
      amount,
    );
});

test("times are the venue's, in summer too, unless they have an offset", () => {
  for (const [opens, utc] of [
    ["2031-03-01 10:00", "2031-03-01T10:00Z"],
    ['"2031-04-01 10:00"', "2031-04-01T09:00Z"],
    ["2030-10-27T01:30:00+01:00", "2030-10-27T00:30Z"],
  ])
    assert.equal(Number(read(changed(EXAMPLE, { opens })).terms.opens_us), 1000 * Date.parse(utc));
});

test("a file saved on Windows means the same, and another encoding is named", () => {
  assert.deepEqual(read(`\ufeff${EXAMPLE.replaceAll("\n", "\r\n")}`), read(EXAMPLE));
  assert.throws(() => read(Buffer.from(changed(EXAMPLE, { title: '"Fête"' }), "latin1")), /utf-8/i);
});

test("each mistake is named with its line", () => {
  const cases: [Record<string, string | number> | string, RegExp][] = [
    [{ price: "89,50" }, /:18: this is not TOML/],
    [{ price: "\u00a089.50" }, /:18: this is not TOML.*found U\+00A0/],
    [{ title: "“Summer”" }, /:2: this is not TOML.*found U\+201C/],
    [{ price: "1.200" }, /:18: `price` must be digits with at most 2 after a point.*"1.200"/],
    [{ price: '"£5"' }, /:18: `price` must be digits/],
    [{ price: 0 }, /:18: `price` must be above 0/],
    [{ price: 50_000_000 }, /:18: `price` .* at most 42949672/],
    [{ standing: "5.000" }, /:25: `standing` must be a whole number/],
    [{ standing: 500_000 }, /:22: `section` brings the venue to over/],
    [{ rows: 101 }, /:19: `rows` must be a whole number from 1 to 100/],
    [{ name: '"Field"' }, /:23: `name` is that of an earlier section/],
    [{ id: '"Summer 31"' }, /:1: `id` must be/],
    [{ time_zone: '"BST"' }, /:4: `time_zone` must be a time zone/],
    [{ currency: '"UKP"' }, /:6: `currency` must be a code/],
    [{ opens: "2031-03-30 01:30:00" }, /:11: `opens` is skipped or repeated/],
    [{ opens: "2030-10-27 01:30:00" }, /:11: `opens` is skipped or repeated/],
    [{ opens: '"01/03/2031 10:00"' }, /:11: `opens` must be a date and a time/],
    [{ opens: "2031-03-01" }, /:11: `opens` must be a date and a time/],
    [{ opens: '"2031-02-30 10:00"' }, /:11: `opens` is no date/],
    [{ opens: "2031-08-01 10:00:00" }, /:11: `opens` must be before `starts`/],
    [{ provider: '"http://pay.example"' }, /:10: `provider` must begin with https/],
    [{ site: '"https://example.org/tickets"' }, /:9: `site` must have no path/],
    [{ site: '"example.org"' }, /:9: `site` must be an address/],
    [
      EXAMPLE.replace("tickets_per", "ticket_per"),
      /:8: `tickets_per_buyer` is missing\n.*:13: `ticket_per_buyer` is no setting/,
    ],
    [`${EXAMPLE}rows = 3`, /:22: `section` needs either/],
    [`${EXAMPLE}price = 3`, /:26: this is not TOML/],
    [EXAMPLE + "#".repeat(300_000), /larger than 256 KiB/],
  ];
  for (const [change, message] of cases)
    assert.throws(() => read(typeof change === "string" ? change : changed(EXAMPLE, change)), message);
});
