import { browserStore, fromHex, publicKeyOf, type NetworkFile } from "@tessellate/client";
import { html, render } from "lit-html";
import { visitorKey } from "./key.ts";
import { page } from "./page.ts";
import { Shop } from "./shop.ts";
import { Venue, type ShopFile } from "./venue.ts";

const CLOCK_TICK_MS = 500;

async function ask<T>(path: string, init?: RequestInit): Promise<T> {
  const response = await fetch(path, init);
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}

async function open(): Promise<void> {
  const [network, file] = await Promise.all([ask<NetworkFile>("network.json"), ask<ShopFile>("shop.json")]);
  // The key is made here and never leaves. The shop learns its public half, and answers with a buyer's number
  // and a pass.
  const store = await browserStore();
  const { secretKey, isNewKey } = await visitorKey(store, network.id);
  const { user, pass, time_ms } = await ask<{ user: number; pass: string; time_ms: number }>("enrol", {
    method: "POST",
    body: Uint8Array.from(publicKeyOf(secretKey)),
  });
  const [loaded] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  const roundTripMs = loaded.responseStart - loaded.requestStart;
  const visitor = {
    user,
    pass: fromHex(pass),
    secretKey,
    isNewKey,
    store,
    trustedTimeMs: time_ms,
    roundTripMs,
  };

  const draw = () => void render(page(shop), document.body);
  const shop: Shop = new Shop(network, new Venue(file), visitor, () => queueMicrotask(draw));
  const follow = () => {
    shop.look(Math.abs(parseInt(location.hash.slice(1)) || 0) % file.world.sections);
    draw();
  };
  addEventListener("hashchange", follow);
  follow();
  setInterval(draw, CLOCK_TICK_MS);
}

render(html`<p class="opening">Opening your account…</p>`, document.body);
open().catch((error: Error) => {
  render(
    html`<p class="opening" role="alert">
      The shop is unavailable: ${error.message}. <a href="">Try again</a>
    </p>`,
    document.body,
  );
});
