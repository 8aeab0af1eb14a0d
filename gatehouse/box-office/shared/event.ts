// The event cell's types under their own names, and how people read them.

import type { EventCell } from "./event-cell.ts";

export type Terms = EventCell["values"]["terms"]["value"];
export type Draw = EventCell["values"]["draw"]["value"];
export type Section = EventCell["maps"]["sections"]["value"];
export type Listing = EventCell["values"]["listing"]["value"];
export type Account = EventCell["maps"]["accounts"]["value"];
export type Order = EventCell["maps"]["orders"]["value"];
export type Ticket = Order["tickets"][number];
export type Refusal = EventCell["calls"]["order"]["refusal"];
export type Currency = Pick<Terms, "currency" | "decimals">;

export interface Contact {
  name: string;
  email: string;
}

const REFUSALS: Record<Extract<Refusal, string>, string> = {
  Forbidden: "This device or key may not do that.",
  Invalid: "There is no such buyer, order, ticket, seat or gate, or a name is too long.",
  Cancelled: "The event has been cancelled.",
  Closed: "The sale has ended.",
  CardUsed:
    "That card already has a place. Go back to the device that you used, or sign in with your passkey.",
  KeyUsed: "That device already has an account.",
  TooManySignIns: "This account has changed devices three times within an hour. Try again later.",
  NotYourTurn: "Your turn has not come yet.",
  Repeated: "You have just placed another order. Look at your tickets before you try again.",
  PriceChanged: "The price has just changed. You have not been charged.",
  Taken: "Someone else got there first. You have not been charged.",
  Limit: "That is more tickets than one buyer may have.",
  TooManyOrders: "This account can place no more orders.",
  TooManyDeclines: "Your card has been declined three times. Use another card.",
  RefundsClosed: "The time for returning tickets has passed.",
  NoVerdict: "The provider has not said whether the payment was made.",
  NotRefundable: "That ticket is unpaid, used or already returned.",
  SectionChanged: "That section has just been changed. You have not been charged.",
  NoCard: "Your card was not saved. Give it again, under “Use another card”.",
  Rekeying: "The organiser is updating the event. Reload this page in a few minutes.",
};

export function explain(refusal: Refusal): string {
  return typeof refusal === "string" ? REFUSALS[refusal] : `The passkey was refused (${refusal.Denied}).`;
}

/** An amount in the smallest unit, as `45.50`. No float takes part. */
export function decimal(amount: number, { decimals }: Currency): string {
  const digits = String(Math.abs(amount)).padStart(decimals + 1, "0");
  return (
    (amount < 0 ? "-" : "") + (decimals ? `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}` : digits)
  );
}

export function money(amount: number, terms: Currency): string {
  const options = {
    style: "currency",
    currency: terms.currency,
    minimumFractionDigits: terms.decimals,
  } as const;
  return new Intl.NumberFormat(undefined, options).format(decimal(amount, terms) as `${number}`);
}

export function msOf(timeUs: bigint | number): number {
  return Number(timeUs) / 1000;
}

/** In the venue's time zone, wherever the reader is. */
export function when(timeUs: bigint | number, { time_zone }: Pick<Terms, "time_zone">): string {
  const date = { weekday: "short", day: "numeric", month: "short", year: "numeric" } as const;
  const time = { hour: "numeric", minute: "2-digit", timeZoneName: "short" } as const;
  return new Date(msOf(timeUs)).toLocaleString(undefined, { ...date, ...time, timeZone: time_zone });
}

export function capacityOf({ layout }: Section): number {
  return "Seated" in layout ? layout.Seated.rows * layout.Seated.seats_per_row : layout.Standing.capacity;
}

/** Both count from 1. */
export function rowAndSeat({ layout }: Section, seat: number | null): [number, number] | undefined {
  if (seat === null || !("Seated" in layout)) return undefined;
  return [Math.floor(seat / layout.Seated.seats_per_row) + 1, (seat % layout.Seated.seats_per_row) + 1];
}

export function placeName(section: Section, seat: number | null): string {
  const place = rowAndSeat(section, seat);
  return place ? `Row ${place[0]}, seat ${place[1]}` : "Standing";
}
