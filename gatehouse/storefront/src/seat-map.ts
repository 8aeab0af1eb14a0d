// The grid of seats. It is one stop for the Tab key, and the arrows move within it.

import { html, type TemplateResult } from "lit-html";
import type { SeatState, Shop } from "./shop.ts";

const MEANINGS: Record<SeatState, string> = {
  unknown: "not known yet",
  free: "free",
  waiting: "waiting",
  held: "held for you",
  mine: "yours",
  reserved: "held by another",
  sold: "sold",
};

let cursor = 0;

export function seatMap(shop: Shop): TemplateResult {
  const { rows, letters } = shop.venue.world;
  const upTo = (length: number) => Array.from({ length }, (_, i) => i);
  const row = (row: number) => html`
    <div role="row">
      <span role="rowheader">${row + 1}</span>
      ${upTo(letters).map((letter) => seat(shop, row * letters + letter))}
    </div>
  `;
  return html`
    <div class="stage" aria-hidden="true">Stage</div>
    <div
      class="seats"
      role="grid"
      aria-label="Seats"
      style="--letters: ${letters}"
      @keydown=${(event: KeyboardEvent) => move(shop, event)}
    >
      <div aria-hidden="true">
        <span></span>${upTo(letters).map((i) => html`<span>${shop.venue.letter(i)}</span>`)}
      </div>
      ${upTo(rows).map(row)}
    </div>
    <ul class="legend" aria-hidden="true">
      ${Object.entries(MEANINGS)
        .slice(1)
        .map(([state, meaning]) => html`<li><i class="seat" data-state=${state}></i>${meaning}</li>`)}
    </ul>
  `;
}

function seat(shop: Shop, seat: number): TemplateResult {
  const [name, state] = [shop.venue.seatNames(seat), shop.seatState(seat)];
  const op = state === "free" && !shop.isSignedOut ? "hold" : state === "held" ? "release" : undefined;
  return html`<span role="gridcell"
    ><button
      class="seat"
      id="seat-${name}"
      data-state=${state}
      title="${name}, ${MEANINGS[state]}"
      aria-label="${name}, ${MEANINGS[state]}"
      aria-disabled=${op ? "false" : "true"}
      tabindex=${seat === cursor ? 0 : -1}
      @focus=${() => (cursor = seat)}
      @click=${() => op && shop.place({ op, section: shop.section, seats: [seat] })}
    ></button
  ></span>`;
}

function move(shop: Shop, event: KeyboardEvent): void {
  const { rows, letters } = shop.venue.world;
  const letter = cursor % letters;
  const steps = {
    ArrowLeft: -1,
    ArrowRight: 1,
    ArrowUp: -letters,
    ArrowDown: letters,
    Home: -letter,
    End: letters - 1 - letter,
  };
  if (!(event.key in steps)) return;
  event.preventDefault();
  const next = cursor + steps[event.key as keyof typeof steps];
  if (next < 0 || next >= rows * letters) return;
  document.getElementById(`seat-${shop.venue.seatNames(next)}`)?.focus();
  shop.changed();
}
