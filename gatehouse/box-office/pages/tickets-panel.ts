// The buyer's orders, newest first, with a QR code for each ticket that the gate would admit.

import { html, nothing, type TemplateResult } from "lit-html";
import { guard } from "lit-html/directives/guard.js";
import { encodeQR } from "qr";
import { money, placeName, when, type Order, type Ticket } from "../shared/event.ts";
import type { AccountState, EventState, Visit } from "./visit.ts";

export function ticketsPanel(
  visit: Visit,
  event: EventState,
  account: AccountState,
): TemplateResult | typeof nothing {
  const show = ([number, order]: [number, Order]): TemplateResult[] => {
    const total = money(order.price * order.tickets.length, event.terms);
    if (order.payment === "Paid")
      return order.tickets.map((_, index) => ticket(visit, event, [account.number, number, index], order));
    if (order.payment === "Pending")
      return [
        html`<li class="notice">
          ${event.isCancelled ? `Your order of ${total} is cancelled. If your card is charged for it, that is refunded.` : `Charging ${total} to your card. Your places are kept meanwhile, even if you close this page.`}
        </li>`,
      ];
    const section = event.sections.get(order.section);
    const places = section && new Set(order.tickets.map(({ seat }) => placeName(section, seat)));
    return [
      html`<li class="notice refused" role="alert">
        Your card was declined for ${total}, and the places were
        released${places ? ` (${section.name}: ${[...places].join("; ")})` : ""}.
        ${account.declines && !visit.isOver ? "You can use another card, below." : ""}
      </li>`,
    ];
  };
  return account.placed.length
    ? html`<section id="tickets">
        <h2>Your tickets</h2>
        <ul>
          ${account.placed.toReversed().flatMap(show)}
        </ul>
        <p class="hint" ?hidden=${event.isCancelled}>
          The signal may be poor at the gate, so print your tickets or take screenshots. Each code admits one
          person, once.
        </p>
      </section>`
    : nothing;
}

function ticket(
  visit: Visit,
  event: EventState,
  [buyer, number, index]: number[],
  order: Order,
): TemplateResult {
  const [{ terms, sections }, it] = [event, order.tickets[index]];
  const isVoid = visit.account!.voided.has(`${number}/${index}`);
  const [section, price, ended] = [
    sections.get(order.section),
    money(order.price, terms),
    ending(it, event) ?? (isVoid ? "Withdrawn by the organiser" : undefined),
  ];
  // The sections are watched apart from the orders, and may come later.
  if (!section) return html``;
  const [code, place] = [visit.buyer.code(buyer, number, index), placeName(section, it.seat)];
  const giveBack = async (): Promise<void> => {
    if (confirm(`Return this ticket for ${price}?\n${section.name}: ${place}`))
      await visit.giveBack({ buyer, number, ticket: index });
  };
  const face = (): TemplateResult =>
    html`<img alt="QR code" src=${encodeQR(code, "data-url", { border: 4, scale: 8 })} /><code
        >${code.replace(/.{5}(?!$)/g, "$& ")}</code
      >`;
  return html`<li class="ticket ${ended ? "ended" : ""}">
    <h3>${section.name}</h3>
    <p>${place}</p>
    ${ended ? html`<p class="state">${ended}</p>` : visit.buyer.hasCoded(number, order) ? guard([code], face) : html`<p class="state">Making a new code…</p>`}
    <small>${terms.id}/${buyer}/${number}/${index} · ${price}</small>
    ${it.refund === "Rejected" ? html`<p class="refused">The refund did not go through. Please ask the organiser.</p>` : nothing}
    ${!ended && !it.refund && visit.msUntil(terms.refunds_until_us) > 0 ? html`<button ?disabled=${visit.isBusy} @click=${giveBack}>Return for a refund</button>` : nothing}
  </li>`;
}

function ending({ refund, admission }: Ticket, { terms, isCancelled }: EventState): string | undefined {
  if (refund === "Refunded") return "Refunded";
  if (refund === "Pending") return "Refund under way";
  if (admission) return `Used on ${when(admission.time_us, terms)}`;
  return isCancelled ? "Cancelled" : undefined;
}
