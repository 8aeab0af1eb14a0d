// What every buyer's page shows of the event, and when a page that has no connection asks for it.

import type { Cell, View } from "@tessellate/client";
import type { EventCell } from "./event-cell.ts";
import { msOf, type Draw, type Listing, type Section, type Terms } from "./event.ts";

/** Up to the longest gap, all pages together ask this often. */
const POLLS_A_SECOND = 2_000;
const POLL_GAP_MS = { least: 2_000, most: 60_000 };
/** The draw takes a few blocks, and a cache may keep the state from before it for a second more. */
const DRAW_SHOWN_AFTER_MS = 1_500;
/** The same for the rush after the draw. The longest spread leaves time to learn of it within 10 s. */
const DRAW_POLLS_A_SECOND = 10_000;
const DRAW_SPREAD_MS = { least: 1_000, most: 5_000 };

export type Entries<K, V> = [K, V][];
type Views<T> = { [K in keyof T]: View<T[K]> };
export type EventViews = [
  terms: Terms | undefined,
  sections: Entries<number, Section>,
  taken: Entries<number, number>,
  listing: Listing | undefined,
  draw: Draw | undefined,
  cancelled: bigint | undefined,
  buyers: number | undefined,
];

export function eventViews(cell: Cell<EventCell>): Views<EventViews> {
  return [
    cell.value("terms"),
    cell.map("sections"),
    cell.map("taken"),
    cell.value("listing"),
    cell.value("draw"),
    cell.value("cancelled"),
    cell.value("buyers"),
  ];
}

/** It is drawn at random, so that pages do not ask together. */
export function nextPollInMs([terms, , , , draw, , buyers = 0]: EventViews, nowMs: number): number {
  const timeFor = (rate: number, { least, most }: typeof POLL_GAP_MS): number =>
    Math.max(least, Math.min(most, (1000 * buyers) / rate));
  const gapMs = timeFor(POLLS_A_SECOND, POLL_GAP_MS) * (0.75 + Math.random() / 2);
  const untilOpeningMs = msOf(terms!.opens_us) - nowMs;
  if (draw || gapMs < untilOpeningMs) return gapMs;
  // A draw that is late has met an outage, so the gaps grow with its lateness.
  const pauseMs = untilOpeningMs > 0 ? untilOpeningMs : Math.min(gapMs, -untilOpeningMs / 4);
  return pauseMs + DRAW_SHOWN_AFTER_MS + Math.random() * timeFor(DRAW_POLLS_A_SECOND, DRAW_SPREAD_MS);
}
