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
import { Venue, type ShopFile } from "./venue.ts";

const CLOCK_TICK_MS = 500;

let view = (): TemplateResult => html`<p class="opening">Opening your account…</p>`;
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
  const visitor = {
    user,
    pass: fromHex(pass),
    heldFrom: height,
    secretKey,
    isNewKey,
    isKeyShared: () => recovery.isShared,
    notes: new OrderNotes(localStorage, `gatehouse.order.${network.id}.${user}.`, navigator.locks),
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

draw();
open().catch((error: Error) => {
  view = () =>
    html`<p class="opening" role="alert">
        The shop is unavailable: ${error.message}. <a href="">Try again</a>
      </p>
      ${viewAfterFailure()}`;
  draw();
});
