// The sections and their prices, and for a buyer whose turn has come, the seats and the button that pays.

import { html, nothing, type TemplateResult } from "lit-html";
import { guard } from "lit-html/directives/guard.js";
import { capacityOf, money, placeName, type Section } from "../shared/event.ts";
import type { AccountState, EventState, Visit } from "./visit.ts";

export function seatsPanel(visit: Visit, event: EventState, account?: AccountState): TemplateResult {
  const { terms, sections, taken } = event;
  const room = account ? terms.tickets_per_buyer - account.tickets : 0;
  const offer = (section: Section, index: number): TemplateResult => {
    const [left, isOpen] = [capacityOf(section) - (taken.get(index) ?? 0), visit.basket.section === index];
    const open = (): void =>
      visit.choose(isOpen ? undefined : index, "Standing" in section.layout ? [null] : []);
    return html`<li>
      <button class="offer" aria-expanded=${isOpen} ?disabled=${room <= 0 || !left} @click=${open}>
        <span
          ><b>${section.name}</b
          ><small
            >${left ? `${left.toLocaleString()} left, ${"Seated" in section.layout ? "seated" : "standing"}` : "Sold out"}</small
          ></span
        >
        <b>${money(section.price, terms)}</b>
      </button>
      ${isOpen && account && room > 0 && left ? html`${picker(visit, section, Math.min(room, left))} ${checkout(visit, event, account, index)}` : nothing}
    </li>`;
  };
  return html`<section id="seats">
    <h2>${!account ? "Prices" : account.tickets ? "Buy more" : "It is your turn"}</h2>
    <p class="hint">
      Each buyer may have
      ${terms.tickets_per_buyer}${account?.tickets ? `, and you have ${account.tickets}` : terms.tickets_per_buyer > 1 ? " tickets" : " ticket"}.
    </p>
    <ul>
      ${sections.map(offer)}
    </ul>
  </section>`;
}

function picker(visit: Visit, section: Section, most: number): unknown {
  const { section: index, seats } = visit.basket;
  if ("Standing" in section.layout) {
    const set = (count: number) => (): void => visit.choose(index, Array(count).fill(null));
    return html`<div class="stepper">
      <button aria-label="One fewer" ?disabled=${seats.length <= 1} @click=${set(seats.length - 1)}>−</button>
      <output aria-label="Tickets">${seats.length}</output>
      <button aria-label="One more" ?disabled=${seats.length >= most} @click=${set(seats.length + 1)}>
        +
      </button>
    </div>`;
  }
  const { rows, seats_per_row } = section.layout.Seated;
  const button = (seat: number): TemplateResult => {
    const isChosen = seats.includes(seat);
    const toggle = (): void =>
      visit.choose(index, isChosen ? seats.filter((it) => it !== seat) : [...seats, seat].slice(-most));
    return html`<button
      aria-label=${placeName(section, seat)}
      aria-pressed=${isChosen}
      ?disabled=${!visit.isFree(seat)}
      @click=${toggle}
    >
      ${(seat % seats_per_row) + 1}
    </button>`;
  };
  const row = (_: unknown, row: number): TemplateResult =>
    html`<div>
      <span>${row + 1}</span
      >${Array.from({ length: seats_per_row }, (_, place) => button(row * seats_per_row + place))}
    </div>`;
  // The clock redraws the page twice a second, and a chart may have 10,000 seats.
  return guard(
    [seats, most, rows, seats_per_row],
    () =>
      html`<p class="hint">
          Choose your seats. Row 1 is at the front. If you do not see all ${seats_per_row} of a row, scroll
          sideways.
        </p>
        <div class="chart" role="group" aria-label="Seats">${Array.from({ length: rows }, row)}</div>`,
  );
}

function checkout(
  visit: Visit,
  { terms, sections }: EventState,
  account: AccountState,
  index: number,
): TemplateResult {
  const [{ seats }, section] = [visit.basket, sections[index]];
  if (!seats.length) return html``;
  const pay = (): Promise<void> =>
    visit.do("Placing your order…", async () => {
      await visit.buyer.order(account.orders, index, section.price, seats);
      visit.choose(undefined, []);
      scrollTo({ top: 0 });
    });
  return html`<p>
      ${"Seated" in section.layout ? seats.map((seat) => placeName(section, seat)).join(" · ") : nothing}
    </p>
    <button class="primary" ?disabled=${visit.isBusy} @click=${pay}>
      Pay ${money(seats.length * section.price, terms)} now
    </button>`;
}
