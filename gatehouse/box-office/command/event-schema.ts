// What an `event.toml` may say. Prices and times arrive as the text that the organiser wrote.

import { code as currencyOf } from "currency-codes";
import { Temporal } from "temporal-polyfill";
import { z } from "zod";
import { capacityOf, type Section, type Terms } from "../shared/event.ts";

/** All sections must fit in the arguments of one call. */
const SECTIONS_MAX = 200;
const PLACES_MAX = 500_000;
const PRICE_MAX = 2 ** 32 - 1;
/** The decimals of the codes that ISO 4217 has gained since the library's list, of June 2024. */
const LATER_CURRENCIES = new Map(Object.entries({ XAD: 2, XCG: 2 }));

export interface EventFile {
  terms: Omit<Terms, "site" | "office">;
  site: string;
  provider: string;
  sections: Section[];
}

type Complain = (path: PropertyKey[], message: string) => never;

const text = (bytesMax: number): z.ZodString =>
  z
    .string("must be text in quotes")
    .trim()
    .normalize()
    .min(1, "is empty")
    .regex(/^\P{Cc}*$/u, "has a control character")
    .refine((it) => Buffer.byteLength(it) <= bytesMax, `is longer than ${bytesMax} bytes`);
const count = (most: number): z.ZodInt =>
  z.int(`must be a whole number from 1 to ${most}, without quotes`).min(1).max(most);
const time = z
  .string("must be a date and a time, such as 2031-07-12 14:00:00")
  .regex(/^\d{4}-\d\d-\d\d[ T]\d\d:\d\d/i);
const address = z
  .url({ protocol: /^https?$/, error: 'must be an address, such as "https://example.org"' })
  .transform((it) => new URL(it))
  .refine(
    (it) => it.protocol === "https:" || it.hostname === "localhost",
    "must begin with https://, or with http://localhost",
  )
  .refine((it) => it.href === it.origin + it.pathname, "must have no password, `?` or `#`");

const section = z.strictObject({
  name: text(48),
  price: z.union([z.string(), z.int().transform(String)], "must be an amount, such as 45.50"),
  rows: count(100).optional(),
  seats_per_row: count(100).optional(),
  standing: count(PLACES_MAX).optional(),
});

const fields = z.strictObject({
  id: z.string("must be 1 to 32 small letters, digits and dashes, in quotes").regex(/^[a-z0-9-]{1,32}$/),
  title: text(200),
  venue: text(200),
  time_zone: z
    .string('must be a time zone, such as "Europe/London"')
    .refine(isTimeZone, 'must be a time zone, such as "Europe/London"'),
  starts: time,
  currency: text(16)
    .toUpperCase()
    .refine((it) => decimalsOf(it) !== undefined, 'must be a code of ISO 4217, such as "GBP"'),
  sale: z.strictObject({
    site: address
      .refine((it) => it.pathname === "/", "must have no path, since each event needs a site of its own")
      .refine(
        (it) => /[a-z]$/.test(it.hostname),
        "must have a name, since passkeys do not work at an IP address",
      ),
    provider: address,
    opens: time,
    closes: time.optional(),
    buyers_per_minute: count(60_000),
    tickets_per_buyer: count(20),
    refunds_until: time.optional(),
  }),
  section: z
    .array(section, `must be from 1 to ${SECTIONS_MAX} tables, each headed [[section]]`)
    .min(1)
    .max(SECTIONS_MAX),
});

export const eventSchema = fields.transform((file, context): EventFile => {
  const complain: Complain = (path, message) => (
    context.addIssue({ code: "custom", path, message }),
    z.NEVER
  );
  const { id, title, venue, time_zone, currency, sale } = file;
  const timeUs = (written: string, ...path: string[]): bigint =>
    instantUs(written, time_zone, (why) => complain(path, why));
  const starts_us = timeUs(file.starts, "starts");
  const terms = {
    ...{ id, title, venue, time_zone, currency, starts_us },
    decimals: decimalsOf(currency)!,
    opens_us: timeUs(sale.opens, "sale", "opens"),
    closes_us: sale.closes ? timeUs(sale.closes, "sale", "closes") : starts_us,
    refunds_until_us: sale.refunds_until ? timeUs(sale.refunds_until, "sale", "refunds_until") : 0n,
    tickets_per_buyer: sale.tickets_per_buyer,
    buyers_per_minute: sale.buyers_per_minute,
  };
  if (!context.issues.length && terms.opens_us >= terms.closes_us)
    complain(["sale", "opens"], `must be before \`${sale.closes ? "closes" : "starts"}\``);

  const sections = file.section.map((given, index): Section => {
    const within: Complain = (path, message) => complain(["section", index, ...path], message);
    if (file.section.findIndex((it) => it.name === given.name) < index)
      within(["name"], "is that of an earlier section");
    return {
      name: given.name,
      price: priceOf(given.price, terms.decimals, within),
      layout: layoutOf(given, within),
    };
  });
  if (!context.issues.length && sections.reduce((sum, it) => sum + capacityOf(it), 0) > PLACES_MAX)
    complain(["section", sections.length - 1], `brings the venue to over ${PLACES_MAX} places`);
  return { terms, sections, site: sale.site.origin, provider: sale.provider.href.replace(/\/$/, "") };
});

function decimalsOf(currency: string): number | undefined {
  return currencyOf(currency)?.digits ?? LATER_CURRENCIES.get(currency);
}

function layoutOf(
  { rows, seats_per_row, standing }: z.infer<typeof section>,
  complain: Complain,
): Section["layout"] {
  if (rows && seats_per_row && !standing) return { Seated: { rows, seats_per_row } };
  if (standing && !rows && !seats_per_row) return { Standing: { capacity: standing } };
  return complain([], "needs either `rows` and `seats_per_row`, or `standing`");
}

function priceOf(written: string, decimals: number, complain: Complain): number {
  const [, whole, fraction = ""] = /^(\d+)(?:\.(\d+))?$/.exec(written.replaceAll("_", "")) ?? [];
  if (!whole || fraction.length > decimals)
    return complain(
      ["price"],
      `must be digits with at most ${decimals} after a point, and no sign or comma. It is ${JSON.stringify(written)}`,
    );
  const amount = Number(whole + fraction.padEnd(decimals, "0"));
  return amount > 0 && amount <= PRICE_MAX
    ? amount
    : complain(["price"], `must be above 0, and at most ${Math.floor(PRICE_MAX / 10 ** decimals)}`);
}

function isTimeZone(name: string): boolean {
  // Abbreviations mislead: "BST" is taken for Bangladesh, and "EST" has no summer time.
  return (
    (name === "UTC" || name.includes("/")) &&
    attempt(() => new Intl.DateTimeFormat("en", { timeZone: name })) !== undefined
  );
}

function instantUs(written: string, zone: string, complain: (why: string) => never): bigint {
  const local = attempt(() => Temporal.PlainDateTime.from(written));
  const instant =
    attempt(() => Temporal.Instant.from(written)) ??
    attempt(() => local?.toZonedDateTime(zone, { disambiguation: "reject" }));
  if (!instant)
    return complain(
      local
        ? `is skipped or repeated when the clocks change in ${zone}. Add its offset, as in 01:30:00+01:00`
        : "is no date and time",
    );
  const year = new Date(instant.epochMilliseconds).getUTCFullYear();
  return year >= 2000 && year < 2200
    ? instant.epochNanoseconds / 1000n
    : complain("must be in a year from 2000 to 2199");
}

function attempt<T>(make: () => T): T | undefined {
  try {
    return make();
  } catch (error) {
    if (!(error instanceof RangeError)) throw error;
  }
}
