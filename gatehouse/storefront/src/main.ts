import { browserStore, fromHex, type NetworkFile } from "@tessellate/client";
import { html, render, type TemplateResult } from "lit-html";
import { visitorKeys } from "./key.ts";
import { loginPanel } from "./login-panel.ts";
import { Login } from "./login.ts";
import { OrderNotes } from "./order-notes.ts";
import { page } from "./page.ts";
import { restoreForm } from "./recovery-panel.ts";
import { Recovery } from "./recovery.ts";
import { ask } from "./server.ts";
import { Shop } from "./shop.ts";
import { takeOverPage } from "./take-over.ts";
import { UnsignedOrders } from "./unsigned-orders.ts";
import { Venue, type ShopFile } from "./venue.ts";

const CLOCK_TICK_MS = 500;
/** An account that takes longer to open has met an outage. */
const OPENING_MS_MAX = 8000;

let isOpeningSlowly = false;
let view = (): TemplateResult =>
  html`<p class="opening" role="status">
    ${isOpeningSlowly ? "The shop does not answer, or cannot reach your wallet. This page is still trying." : "Opening your account…"}
  </p>`;
/** A shop that has no room for a new buyer must still take the code or the passkey of an old one. */
let viewAfterFailure = (): TemplateResult => html``;
const draw = (): void => void render(view(), document.body);
const changed = (): void => queueMicrotask(draw);

async function open(): Promise<void> {
  const [network, file] = await Promise.all([ask<NetworkFile>("network.json"), ask<ShopFile>("shop.json")]);
  const store = await browserStore();
  const keys = await visitorKeys(store, network.id);
  const { secretKey, isNewKey } = keys;
  const recovery = new Recovery(store, network.id, keys, changed);
  const login = new Login({ network, tenant: file.tenant }, recovery, changed);
  viewAfterFailure = () => html`${restoreForm(recovery)} ${loginPanel(login)}`;
  const { user, pass, height, time_ms } = await recovery.enrol();
  const [loaded] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  const roundTripMs = loaded.responseStart - loaded.requestStart;
  const prefix = `gatehouse.order.${network.id}.${user}.`;
  const visitor = {
    user,
    pass: fromHex(pass),
    heldFrom: height,
    secretKey,
    isNewKey,
    isKeyShared: () => recovery.isShared,
    notes: new OrderNotes(localStorage, prefix),
    unsigned: new UnsignedOrders(localStorage, store, prefix, navigator.locks),
    store,
    trustedTimeMs: time_ms,
    roundTripMs,
  };

  const shop = new Shop(network, new Venue(file), visitor, changed);
  view = () => page(shop, recovery, login);
  const follow = () => {
    shop.look(Math.abs(parseInt(location.hash.slice(1)) || 0) % file.world.sections);
    draw();
  };
  addEventListener("hashchange", follow);
  addEventListener("beforeunload", (event) => shop.hasUnsentOrder && event.preventDefault());
  follow();
  setInterval(draw, CLOCK_TICK_MS);
}

takeOverPage();
draw();
setTimeout(() => ((isOpeningSlowly = true), draw()), OPENING_MS_MAX);
open().catch((error: Error) => {
  view = () =>
    html`<p class="opening" role="alert">
        The shop is unavailable: ${error.message}. <a href="">Try again</a>
      </p>
      ${viewAfterFailure()}`;
  draw();
});
