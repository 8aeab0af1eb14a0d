// The sections and their prices, and for a buyer whose turn has come, the seats and the button that pays.

import { html, nothing, type TemplateResult } from "lit-html";
import { guard } from "lit-html/directives/guard.js";
import { capacityOf, money, placeName, type Section } from "../shared/event.ts";
import { Basket } from "./basket.ts";
import { payButton } from "./pay-button.ts";
import type { AccountState, EventState, Visit } from "./visit.ts";

export function seatsPanel(visit: Visit, event: EventState, account?: AccountState): TemplateResult {
  const { terms, sections, taken } = event;
  const room = account ? terms.tickets_per_buyer - account.tickets : 0;
  const offer = ([id, section]: [number, Section]): TemplateResult => {
    const left = capacityOf(section) - (taken.get(id) ?? 0);
    const basket = visit.basket?.sectionId === id ? visit.basket : undefined;
    const open = (): void => visit.open(basket ? undefined : new Basket(id, section));
    return html`<li>
      <button class="offer" aria-expanded=${!!basket} ?disabled=${room <= 0 || !left} @click=${open}>
        <span
          ><b>${section.name}</b
          ><small
            >${left ? `${left.toLocaleString()} left, ${"Seated" in section.layout ? "seated" : "standing"}` : "Sold out"}</small
          ></span
        >
        <b>${money(section.price, terms)}</b>
      </button>
      ${basket && account && room > 0 && left ? html`${picker(visit, basket, Math.min(room, left))} ${checkout(visit, event, account, basket)}` : nothing}
    </li>`;
  };
  return html`<section id="seats">
    <h2>${!account ? "Prices" : account.tickets ? "Buy more" : "It is your turn"}</h2>
    <p class="hint">
      Each buyer may have
      ${terms.tickets_per_buyer}${account?.tickets ? `, and you have ${account.tickets}` : terms.tickets_per_buyer > 1 ? " tickets" : " ticket"}.
    </p>
    <ul>
      ${[...sections].map(offer)}
    </ul>
  </section>`;
}

function picker(visit: Visit, { section, seats }: Basket, most: number): unknown {
  if ("Standing" in section.layout) {
    const set = (count: number) => (): void => visit.choose(Array(count).fill(null));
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
      visit.choose(isChosen ? seats.filter((it) => it !== seat) : [...seats, seat], most);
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
    [seats, most, visit.chart],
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
  { terms }: EventState,
  account: AccountState,
  basket: Basket,
): TemplateResult {
  const { section, seats, changes } = basket;
  const pay = (): Promise<void> => visit.pay(basket, account.orders);
  const card = visit.cardCheck.describe(account, terms);
  const agree = (): void => ((basket.changes = []), visit.choose(seats));
  return html`<p>
      ${"Seated" in section.layout ? seats.map((seat) => placeName(section, seat)).join(" · ") : nothing}
    </p>
    ${changes.length ? html`<p class="notice row" role="alert">${changes.join(" ")} <button @click=${agree}>OK</button></p>` : nothing}
    <p class="hint card">${card}</p>
    ${seats.length ? payButton(`Pay ${money(seats.length * section.price, terms)} now`, !visit.isBusy && !changes.length && !account.isErased, [visit.status.text, card], pay) : nothing}`;
}
