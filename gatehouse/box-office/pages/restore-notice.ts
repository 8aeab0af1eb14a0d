// After a restore from a backup a page goes on with the same key, and says that it has gone back.

import { html, nothing, type TemplateResult } from "lit-html";
import { isRestored } from "../shared/restores.ts";
import { sleep, type Session } from "../shared/session.ts";

/** How many restores this browser has gone back for, and how many of those its user has been told of. */
const [COUNT_ITEM, TOLD_ITEM] = ["gatehouse.restores", "gatehouse.restores-told"];
const LOOK_AFTER_MS = { least: 5_000, most: 60_000 };

export function restoreCount(): number {
  return Number(localStorage.getItem(COUNT_ITEM));
}

/** While the page hears nothing, it looks for a restore, and reloads if there was one. Call it as the session is made. */
export async function watchForRestores({ cell, site }: Session, isCutOff: () => boolean): Promise<void> {
  const count = restoreCount();
  for (let pauseMs = LOOK_AFTER_MS.least; restoreCount() === count;) {
    await sleep(pauseMs);
    pauseMs = isCutOff() ? Math.min(LOOK_AFTER_MS.most, 1.2 * pauseMs) : LOOK_AFTER_MS.least;
    if (isCutOff() && (await isRestored(cell, site))) localStorage.setItem(COUNT_ITEM, String(count + 1));
  }
  location.reload();
}

export function restoreNotice(advice: string): TemplateResult | typeof nothing {
  if (Number(localStorage.getItem(TOLD_ITEM)) >= restoreCount()) return nothing;
  return html`<p class="notice row" role="alert" id="restored">
    <span>The network was restored from a backup, and has lost what happened since. ${advice}</span>
    <button @click=${() => localStorage.setItem(TOLD_ITEM, String(restoreCount()))}>Understood</button>
  </p>`;
}
