// After a restore from a backup a page goes on with the same key, and says that it has gone back.

import { toHex } from "@tessellate/client";
import { html, nothing, type TemplateResult } from "lit-html";
import { isRestored, lookBack, type LastBlock } from "../shared/restores.ts";
import { sleep, type Session } from "../shared/session.ts";

/** How many restores this browser has gone back for, and how many of those its user has been told of. */
const [COUNT_ITEM, TOLD_ITEM] = ["gatehouse.restores", "gatehouse.restores-told"];
/** In `sessionStorage`, the results that this tab showed as it was reloaded. */
const RESULTS_ITEM = "gatehouse.results-before-restore";
const LOOK_AFTER_MS = { least: 5_000, most: 60_000 };
const LAST_BLOCK_ITEM = "gatehouse.last-block";
const NOTE_EVERY_MS = 1_000;
/** A page that is live hears of a block more often, and no subnet is restored as quickly. */
const SILENCE_MS_MIN = 5_000;

export function restoreCount(): number {
  return Number(localStorage.getItem(COUNT_ITEM));
}

/** What a page has heard from the network. */
export interface Heard {
  isCutOff: boolean;
  /** Of the last block, or 0. */
  timeUs: number;
  height: number;
  /** Whether a restore may matter to its user. Others make no read for one, since a whole crowd would. */
  hasStake: boolean;
}

/**
 * Reloads the page once any tab has found a restore. Call it as the session is made.
 *
 * Requests that have waited through the outage end at about that moment, so the notice repeats the `results` that the page was showing.
 */
export function watchForRestores(session: Session, heard: () => Heard, results: () => string[]): void {
  const count = restoreCount();
  const whileSame = async (pauseMs: () => number, isFound: () => Promise<boolean>): Promise<void> => {
    while (restoreCount() === count) {
      await sleep(pauseMs());
      if (await isFound().catch(() => false)) localStorage.setItem(COUNT_ITEM, String(count + 1));
    }
    addEventListener("pagehide", () => sessionStorage.setItem(RESULTS_ITEM, JSON.stringify(results())));
    location.reload();
  };
  let pauseMs = LOOK_AFTER_MS.least;
  void whileSame(
    () => (pauseMs = heard().isCutOff ? Math.min(LOOK_AFTER_MS.most, 1.2 * pauseMs) : LOOK_AFTER_MS.least),
    async () => heard().isCutOff && isRestored(session.cell, (signal) => session.fetchEventProof(signal)),
  );
  void whileSame(
    () => NOTE_EVERY_MS,
    () => isLastBlockLost(session, heard(), count),
  );
}

/** Earlier releases noted neither the height nor the device's time. */
type Noted = LastBlock & { hasStake: boolean; atMs?: number };

/**
 * Notes the block that the page has heard of. After a silence, it first checks that no restore has followed the one that it replaces.
 * Either the nodes' clocks or the device's may hide that silence. A page that has just got a stake reads the forks, for that check.
 */
async function isLastBlockLost(
  { cell, key, welcome }: Session,
  { timeUs, height, hasStake }: Heard,
  count: number,
): Promise<boolean> {
  const item = `${LAST_BLOCK_ITEM}.${welcome.network.id}.${toHex(key)}.${count}`;
  const last: Noted | null = JSON.parse(localStorage.getItem(item) ?? "null");
  if (timeUs <= (last?.timeUs ?? 0)) return false;
  const atMs = Date.now();
  const since = last ?? { timeUs, height, hasStake, atMs };
  const silenceMs = Math.max((timeUs - since.timeUs) / 1000, Math.abs(atMs - (since.atMs ?? atMs)));
  const isDue = (since.hasStake || hasStake) && (silenceMs > SILENCE_MS_MIN || since.forks === undefined);
  const { wasRestored, forks } = isDue ? await lookBack(cell, since) : { ...since, wasRestored: false };
  if (wasRestored) return true;
  const noted: Noted = { timeUs, height, hasStake, atMs, forks: hasStake ? forks : undefined };
  localStorage.setItem(item, JSON.stringify(noted));
  return false;
}

export function restoreNotice(advice: string): TemplateResult | typeof nothing {
  const results: string[] = JSON.parse(sessionStorage.getItem(RESULTS_ITEM) ?? "[]");
  if (Number(localStorage.getItem(TOLD_ITEM)) >= restoreCount() && !results.length) return nothing;
  const dismiss = (): void => {
    localStorage.setItem(TOLD_ITEM, String(restoreCount()));
    sessionStorage.removeItem(RESULTS_ITEM);
  };
  return html`<p class="notice row" role="alert" id="restored">
    <span
      >The network was restored from a backup, and has lost what happened since. ${advice}
      ${results.length ? "Just before, this page said:" : nothing}
      ${results.map((it) => html`<br />${it}`)}</span
    >
    <button @click=${dismiss}>Understood</button>
  </p>`;
}
