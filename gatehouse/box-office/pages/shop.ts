// The buyer's page.

import { html, nothing, type TemplateResult } from "lit-html";
import { when } from "../shared/event.ts";
import { accountPanel, signInPanel } from "./account-panel.ts";
import { redraw, startPage } from "./device.ts";
import { drawPanel, joinPanel, queuePanel } from "./queue-panel.ts";
import { restoreCount, restoreNotice, watchForRestores } from "./restore-notice.ts";
import { seatsPanel } from "./seats-panel.ts";
import { ticketsPanel } from "./tickets-panel.ts";
import { Visit, type EventState } from "./visit.ts";

startPage("buyer", (device) => {
  const visit = new Visit(device);
  watchForRestores(
    device.session,
    () => visit.heard,
    () => visit.status.failures,
  );
  return () => page(visit);
});

function page(visit: Visit): TemplateResult {
  const { event, account, status } = visit;
  if (!event || account === undefined) return html`<p class="opening">Connecting…</p>`;
  const { terms } = event;
  document.title = terms.title;
  const dismiss = (): void => (status.clear(), redraw());
  return html`<header>
      <h1>${terms.title}</h1>
      <p>${terms.venue}<br />${when(terms.starts_us, terms)}</p>
    </header>
    <main>
      ${restoreNotice("If a ticket that you paid for is missing, ask the organiser before you pay again.")}
      ${visit.isStale ? html`<p class="notice" role="alert">Reconnecting. What you see may be out of date.</p>` : nothing}
      ${visit.isStale ? nothing : restingNotice(visit, event)}
      ${visit.isOver ? html`<p class="notice" id="over">${event.isCancelled ? "This event has been cancelled. Refunds go to the cards that paid, and each ticket shows how its own stands." : "The sale has ended."}</p>` : nothing}
      ${visit.isSignedOut ? html`<p class="notice" role="alert">${restoreCount() ? "Your account was lost in a restore, or has" : "Your account has"} moved to another device, so the codes that this one showed are void.</p>` : nothing}
      ${account ? ticketsPanel(visit, event, account) : nothing}
      ${visit.isOver ? nothing : sale(visit, event)}
      ${account ? html`${drawPanel(visit, event.draw, account)} ${accountPanel(visit, terms, account)}` : signInPanel(visit)}
    </main>
    <footer ?hidden=${event.isCancelled}>
      ${terms.refunds_until_us ? `Unused tickets can be returned until ${when(terms.refunds_until_us, terms)}.` : "Tickets cannot be returned."}
    </footer>
    <div id="status" role="status" data-state=${status.state}>
      <span>${status.text}</span
      >${status.text && !visit.isBusy ? html`<button @click=${dismiss}>Close</button>` : nothing}
    </div>`;
}

/** A page that rests keeps up with the event, but not with its account. */
function restingNotice(visit: Visit, { terms }: EventState): TemplateResult | typeof nothing {
  if (visit.restingSinceMs === undefined || !visit.account) return nothing;
  return html`<p class="hint row" id="resting">
    <span
      >Your account and tickets are shown as of ${when(BigInt(visit.restingSinceMs) * 1000n, terms)}.</span
    >
    <button @click=${() => visit.lookAgain()}>Check now</button>
  </p>`;
}

function sale(visit: Visit, event: EventState): TemplateResult {
  if (visit.account && visit.msUntilTurn <= 0) return seatsPanel(visit, event, visit.account);
  return html`${(visit.account ? queuePanel : joinPanel)(visit, event)} ${seatsPanel(visit, event)}`;
}
