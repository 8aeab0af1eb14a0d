import { browserStore, fromHex, publicKeyOf, type NetworkFile } from "@tessellate/client";
import { html, render, type TemplateResult } from "lit-html";
import { visitorKeys } from "./key.ts";
import { page } from "./page.ts";
import { restoreForm } from "./recovery-panel.ts";
import { Recovery } from "./recovery.ts";
import { Shop } from "./shop.ts";
import { Venue, type ShopFile } from "./venue.ts";

const CLOCK_TICK_MS = 500;

async function ask<T>(path: string, init?: RequestInit): Promise<T> {
  const response = await fetch(path, init);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

/** The shop learns only the key's public half, and answers with a buyer's number and a pass. */
function enrol(secretKey: Uint8Array): Promise<{ user: number; pass: string; time_ms: number }> {
  return ask("enrol", { method: "POST", body: Uint8Array.from(publicKeyOf(secretKey)) });
}

let view = (): TemplateResult => html`<p class="opening">Opening your account…</p>`;
/** A shop that has no room for a new buyer must still take the code of an old one. */
let viewAfterFailure = (): TemplateResult => html``;
const draw = (): void => void render(view(), document.body);
const changed = (): void => queueMicrotask(draw);

async function open(): Promise<void> {
  const [network, file] = await Promise.all([ask<NetworkFile>("network.json"), ask<ShopFile>("shop.json")]);
  const store = await browserStore();
  const keys = await visitorKeys(store, network.id);
  const { secretKey, isNewKey } = keys;
  const recovery = new Recovery(store, network.id, keys, enrol, changed);
  viewAfterFailure = () => restoreForm(recovery);
  const { user, pass, time_ms } = await enrol(secretKey);
  const [loaded] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  const roundTripMs = loaded.responseStart - loaded.requestStart;
  const visitor = {
    user,
    pass: fromHex(pass),
    secretKey,
    isNewKey,
    isKeyShared: () => recovery.isShared,
    store,
    trustedTimeMs: time_ms,
    roundTripMs,
  };

  const shop = new Shop(network, new Venue(file), visitor, changed);
  view = () => page(shop, recovery);
  const follow = () => {
    shop.look(Math.abs(parseInt(location.hash.slice(1)) || 0) % file.world.sections);
    draw();
  };
  addEventListener("hashchange", follow);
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
