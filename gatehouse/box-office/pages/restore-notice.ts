// After a restore from a backup a page goes on with the same key, and says that it has gone back.

import { toHex } from "@tessellate/client";
import { html, nothing, type TemplateResult } from "lit-html";
import { isRestored, wasRestoredSince } from "../shared/restores.ts";
import { sleep, type Session } from "../shared/session.ts";

/** How many restores this browser has gone back for, and how many of those its user has been told of. */
const [COUNT_ITEM, TOLD_ITEM] = ["gatehouse.restores", "gatehouse.restores-told"];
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

/** Reloads the page once any tab has found a restore. Call it as the session is made. */
export function watchForRestores(session: Session, heard: () => Heard): void {
  const count = restoreCount();
  const whileSame = async (pauseMs: () => number, isFound: () => Promise<boolean>): Promise<void> => {
    while (restoreCount() === count) {
      await sleep(pauseMs());
      if (await isFound().catch(() => false)) localStorage.setItem(COUNT_ITEM, String(count + 1));
    }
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
type Noted = Pick<Heard, "timeUs" | "hasStake"> & { height?: number; atMs?: number };

/**
 * Notes the block that the page has heard of. After a silence, it first checks that no restore has followed the one that it replaces.
 * Either the nodes' clocks or the device's may hide that silence.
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
  if (last && (last.hasStake || hasStake)) {
    const silenceMs = Math.max((timeUs - last.timeUs) / 1000, Math.abs(atMs - (last.atMs ?? atMs)));
    if (silenceMs > SILENCE_MS_MIN && (await wasRestoredSince(cell, last))) return true;
  }
  localStorage.setItem(item, JSON.stringify({ timeUs, height, hasStake, atMs } satisfies Noted));
  return false;
}

export function restoreNotice(advice: string): TemplateResult | typeof nothing {
  if (Number(localStorage.getItem(TOLD_ITEM)) >= restoreCount()) return nothing;
  return html`<p class="notice row" role="alert" id="restored">
    <span>The network was restored from a backup, and has lost what happened since. ${advice}</span>
    <button @click=${() => localStorage.setItem(TOLD_ITEM, String(restoreCount()))}>Understood</button>
  </p>`;
}
