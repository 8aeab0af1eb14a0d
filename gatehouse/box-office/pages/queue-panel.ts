// The way into the queue, the wait, and the evidence for the draw.

import { toHex } from "@tessellate/client";
import { html, nothing, type TemplateResult } from "lit-html";
import { when, type Draw } from "../shared/event.ts";
import { cardForm } from "./card-form.ts";
import type { AccountState, EventState, Visit } from "./visit.ts";

export function joinPanel(visit: Visit, { terms, draw }: EventState): TemplateResult {
  return html`<section id="join">
    <h2>Join the queue</h2>
    <p>
      ${
        draw
          ? "The sale is open. You will follow those who are waiting already."
          : html`The sale opens on <b>${when(terms.opens_us, terms)}</b>. Everyone who has joined by then gets
              a random place, so there is no need to hurry.`
      }
    </p>
    ${cardForm(visit, "Verify a card and join")}
    <p class="hint">
      Each card gets one place, and is charged only when you buy. Only the organiser can read your name and
      address.
    </p>
  </section>`;
}

export function queuePanel(visit: Visit, { terms }: EventState): TemplateResult {
  if (visit.place === undefined)
    return html`<section id="queue">
      <h2>You are in the draw</h2>
      <p class="figure" role="timer">${countdown(visit.msUntil(terms.opens_us))}</p>
      <p>Places are drawn on ${when(terms.opens_us, terms)}.</p>
      <p class="hint">You can close this page, and come back on this device.</p>
    </section>`;
  return html`<section id="queue">
    <h2>You are number ${(visit.place + 1).toLocaleString()} in the queue</h2>
    <p class="figure" role="timer">${countdown(visit.msUntilTurn)}</p>
    <p>From then on you can buy, for as long as tickets last.</p>
  </section>`;
}

export function drawPanel(
  visit: Visit,
  draw: Draw | undefined,
  { number }: AccountState,
): TemplateResult | typeof nothing {
  const { place, buyer } = visit;
  if (!draw || place === undefined) return nothing;
  const compare = (): Promise<void> =>
    visit.do("Asking the network…", async () => {
      const enforced = await buyer.call("place", { buyer: number });
      if (enforced !== place)
        throw new Error(`The seed gives you place ${place + 1}, but the event enforces ${enforced + 1}.`);

      return `The network certifies place ${place + 1}, as the seed says it should.`;
    });
  return html`<details id="draw">
    <summary>Check the draw</summary>
    <p>
      The network made this seed after the list had closed. Your browser has verified its signature, and
      shuffled the list itself.
    </p>
    <dl>
      <dt>Seed</dt>
      <dd><code>${toHex(draw.seed)}</code></dd>
      <dt>In the draw</dt>
      <dd>${draw.entrants.toLocaleString()}</dd>
      <dt>Your account</dt>
      <dd>${number}${number < draw.entrants ? "" : ", after the draw"}</dd>
      <dt>Your place</dt>
      <dd id="place">${place + 1}</dd>
    </dl>
    <button ?disabled=${visit.isBusy} @click=${compare}>Compare with the network</button>
  </details>`;
}

function countdown(ms: number): string {
  const s = Math.ceil(ms / 1000);
  if (s <= 0) return "now";
  const [days, hours, minutes] = [s / 86_400, (s / 3_600) % 24, (s / 60) % 60].map(Math.floor);
  return `in ${days ? `${days} d ${hours} h` : hours ? `${hours} h ${minutes} min` : `${minutes} min ${s % 60} s`}`;
}
