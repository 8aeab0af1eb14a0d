// The page, as a function of the shop's state.

import type { Stamp } from "@tessellate/client";
import { html, nothing, type TemplateResult } from "lit-html";
import { repeat } from "lit-html/directives/repeat.js";
import type { Live } from "./live.ts";
import { loginPanel, signedOut } from "./login-panel.ts";
import type { Login } from "./login.ts";
import { downloadCode, numberOffer, recoveryOffer, recoveryPanel } from "./recovery-panel.ts";
import type { Recovery } from "./recovery.ts";
import { seatMap } from "./seat-map.ts";
import type { Receipt, Shop } from "./shop.ts";

const TOPUP = 100n;

export function page(shop: Shop, recovery: Recovery, login: Login): TemplateResult {
  const { venue, section } = shop;
  const link = (_: unknown, i: number) =>
    html`<a href="#${i}" aria-current=${i === section ? "page" : "false"}>${venue.sectionName(i)}</a>`;
  return html`
    <header>
      <h1>Gatehouse</h1>
      <p ?hidden=${!recovery.hasWayBack}>Buyer <b id="buyer">${shop.user}</b></p>
      <p>
        <b id="balance"
          >${shop.account.value ? `£${shop.account.value.balance.toLocaleString("en")}` : "…"}</b
        >
      </p>
      <button
        class="quiet"
        ?disabled=${shop.isSignedOut}
        @click=${() => shop.place({ op: "topup", amount: TOPUP })}
      >
        Add £${TOPUP}
      </button>
    </header>
    <nav aria-label="Sections">${Array.from({ length: venue.world.sections }, link)}</nav>
    <main>
      <section id="map" class=${shop.chart.isStalled ? "stalled" : ""}>
        <div class="heading">
          <h2>${venue.sectionName(section)}</h2>
          ${freshness(shop.chart)}
        </div>
        ${shop.chart.isOutdated || shop.account.isOutdated ? outdated : outage(shop)}
        ${shop.isSignedOut ? signedOut : nothing} ${seatMap(shop)}
      </section>
      <aside>
        ${basket(shop, recovery)} ${tickets(shop, recovery)} ${activity(shop)} ${earlierReceipts(shop)}
        ${loginPanel(login, shop)} ${recoveryPanel(recovery, shop)}
      </aside>
    </main>
    <footer>
      Every answer on this page carries its subnet's threshold signature, and your browser checked it.
      <a href="console/">See the network at work</a>
    </footer>
  `;
}

/** The section and the wallet may be on two subnets, and a purchase needs both. */
function outage({ chart, account, hasUnsentOrder, hasSlowOrder }: Shop): TemplateResult | typeof nothing {
  if (!chart.isStalled && !account.isStalled)
    return hasSlowOrder
      ? html`<p class="notice" role="alert" id="outage">
          A part of the shop that your order needs is not answering. The order waits for it.
        </p>`
      : nothing;
  return html`<p class="notice" role="alert" id="outage">
    ${chart.isStalled ? "This section cannot be reached, so its seats may have changed." : "Your wallet cannot be reached."}
    An order will wait for it. A hold still runs out, so someone else may get your seat first, and then you do
    not pay. ${hasUnsentOrder ? html`<b>Keep this page open: your order has not been sent yet.</b>` : nothing}
  </p>`;
}

const outdated = html`<p class="notice" role="alert">The shop has changed. Reload this page.</p>`;

const unreadableOrder = html`<p class="notice" role="alert">
  An order from before the shop changed may have gone through. Check your tickets and balance before you order
  again.
</p>`;

function verified({ subnet, height }: Stamp): TemplateResult {
  return html`<small class="verified" title="Signed by subnet ${subnet}, and checked by this browser"
    >verified at height ${height.toLocaleString("en")}</small
  >`;
}

function freshness({ stamp, isStalled }: Live<unknown>): TemplateResult {
  if (isStalled) return html`<small class="unavailable">unavailable</small>`;
  return stamp ? verified(stamp) : html`<small>connecting…</small>`;
}

function minutes(seconds: number): string {
  return `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;
}

function basket(shop: Shop, recovery: Recovery): TemplateResult {
  const { venue, section, receipts } = shop;
  const holds = shop.holds();
  const seats = holds.map((hold) => hold.seat);
  const leftS = Math.floor(Math.min(...holds.map((hold) => hold.leftS)));
  const place = (op: "buy" | "release"): void => {
    shop.place({ op, section, seats });
    if (op === "buy" && !recovery.isShared) downloadCode(recovery);
    // The button goes with the hold, and the focus would fall back to the top of the page.
    document.getElementById("latest")?.focus({ preventScroll: true });
  };
  const held = html`
    <div class="heading">
      <p class="party">${venue.seatNames(...seats)}</p>
      <span role="timer" class=${leftS < 20 ? "urgent" : ""}>held for ${minutes(leftS)}</span>
    </div>
    <div class="actions">
      <button id="buy" ?disabled=${shop.isSignedOut} @click=${() => place("buy")}>
        Buy for £${seats.length * venue.world.price}
      </button>
      <button class="quiet" @click=${() => place("release")}>Release</button>
    </div>
    ${recovery.isShared ? nothing : html`<p class="hint">Buying also saves your recovery code as a file. Keep it secret.</p>`}
  `;
  const elsewhere = (hold: ReturnType<Shop["holdsElsewhere"]>[number]): TemplateResult =>
    html`<p class="hint elsewhere">
      <a href="#${hold.section}">${venue.seatNames(hold.seat)} in ${venue.sectionName(hold.section)}</a> is
      held for ${minutes(hold.leftS)}.
    </p>`;
  const lapsed = shop
    .lapsedHolds()
    .map((it) => `${venue.seatNames(it.seat)} in ${venue.sectionName(it.section)}`);
  const claim = receipts[0]?.claim;
  const isOver = claim && "untilUs" in claim && claim.untilUs <= shop.chart.nowUs;
  const latest = [
    receipts[0] && !isOver ? shop.textOf(receipts[0]) : "",
    lapsed.length ? `Your hold has lapsed: ${lapsed.join(", ")}.` : "",
  ];
  const offersCode =
    !seats.length && shop.tickets().length > 0 && !recovery.isSaved && !recovery.code && !shop.isSignedOut;
  return html`<section id="basket">
    <h2>Your seats</h2>
    ${seats.length ? held : html`<p class="hint">Choose a free seat to hold it. Each is £${venue.world.price}.</p>`}
    <p
      id="latest"
      tabindex="-1"
      class=${lapsed.length ? "notice" : "latest"}
      role="status"
      data-state=${receipts[0]?.state ?? ""}
    >
      ${latest.join(" ").trim()}
    </p>
    <p class="hint" id="arrivals" role="status">${arrivals(shop)}</p>
    ${shop.holdsElsewhere().map(elsewhere)} ${offersCode ? recoveryOffer(recovery) : nothing}
  </section>`;
}

function arrivals(shop: Shop): string {
  const { venue } = shop;
  const names = shop
    .arrivals()
    .map((it) => `${venue.seatNames(it.seat)} in ${venue.sectionName(it.section)}`);
  return names.length ? `New in your tickets: ${names.join(", ")}.` : "";
}

function tickets(shop: Shop, recovery: Recovery): TemplateResult {
  const [owned, buying] = [shop.tickets(), shop.seatsPending];
  const ticket = ({ section, seat }: (typeof owned)[number]) => {
    const name = shop.venue.seatNames(seat);
    const give = (event: SubmitEvent) => {
      event.preventDefault();
      const to = Number(new FormData(event.target as HTMLFormElement).get("to"));
      if (
        confirm(`Give ${name} in ${shop.venue.sectionName(section)} to buyer ${to}? You cannot take it back.`)
      )
        shop.place({ op: "give", section, seats: [seat], to });
    };
    return html`<li>
      <b>${name}</b><span>${shop.venue.sectionName(section)}</span>
      <form @submit=${give}>
        <input
          name="to"
          required
          inputmode="numeric"
          pattern=" *[0-9]{1,9} *"
          placeholder="to buyer"
          aria-label="Give ${name} to buyer number"
        />
        <button class="quiet" ?disabled=${shop.isSignedOut || shop.isWaitingOn(section, seat)}>Give</button>
      </form>
    </li>`;
  };
  return html`<section id="tickets">
    <div class="heading">
      <h2>My tickets</h2>
      ${freshness(shop.account)}
    </div>
    <ul>
      ${repeat(owned, ({ section, seat }) => `${section}.${seat}`, ticket)}
    </ul>
    ${buying ? html`<p class="hint">A purchase of ${buying === 1 ? "one seat" : `${buying} seats`} is pending.</p>` : nothing}
    ${shop.account.value && !owned.length && !buying ? html`<p class="hint">None yet.</p>` : nothing}
    ${recovery.hasWayBack || shop.isSignedOut ? nothing : numberOffer(recovery)}
  </section>`;
}

function activity(shop: Shop): TemplateResult {
  const { receipts, lies, hasUnreadableOrder } = shop;
  const line = (it: Receipt) =>
    html`<li data-state=${it.state}><span>${shop.textOf(it)}</span>${it.stamp && verified(it.stamp)}</li>`;
  const warning =
    lies &&
    html`<p class="notice" id="lies">
      ${lies.count === 1 ? "One reply" : `${lies.count} replies`} failed verification, so another server was
      asked. The last came from ${new URL(lies.last.source).host}: ${lies.last.detail}.
    </p>`;
  return html`<section id="activity">
    <h2>Receipts</h2>
    ${warning} ${hasUnreadableOrder ? unreadableOrder : nothing}
    <ol>
      ${receipts.map(line)}
    </ol>
    ${receipts.length ? nothing : html`<p class="hint">Each answer will appear here, with the height that proves it.</p>`}
  </section>`;
}

/** They are this browser's own notes, so they are not shown as verified. */
function earlierReceipts({ earlierReceipts: texts }: Shop): TemplateResult | typeof nothing {
  if (!texts.length) return nothing;
  return html`<section id="earlier">
    <h2>Earlier receipts</h2>
    <ol>
      ${texts.map((text) => html`<li>${text}</li>`)}
    </ol>
  </section>`;
}
