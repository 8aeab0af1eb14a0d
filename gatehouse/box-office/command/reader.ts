// A server's view of the event. After a restore from a backup it begins anew, since its client would refuse the restored state.

import { setTimeout as sleep } from "node:timers/promises";
import type { Cell } from "@tessellate/client";
import type { EventCell } from "../shared/event-cell.ts";
import { isRestored } from "../shared/restores.ts";

const LOOK_GAP_MS = 2_000;
const READ_MS_MAX = 5_000;

export class Reader {
  cell: Cell<EventCell>;
  #isLooking = false;

  constructor(
    private readonly open: () => Cell<EventCell>,
    private readonly onRestore?: () => void,
  ) {
    this.cell = open();
  }

  /** Keeps up with the chain, so that a restore is noticed though no visitor has caused a read. */
  async followForEver(): Promise<never> {
    for (; ; await sleep(LOOK_GAP_MS)) {
      const [{ cell }, signal] = [this, AbortSignal.timeout(READ_MS_MAX)];
      await cell.read([cell.value("cancelled")], { signal }).catch(() => this.lookForRestore());
    }
  }

  /** For a read that has failed. */
  async lookForRestore(): Promise<void> {
    if (this.#isLooking) return;
    this.#isLooking = true;
    if (await isRestored(this.cell)) {
      console.error(
        "The network was restored from a backup. `gatehouse report` lists the payments that it has lost.",
      );
      this.cell.client.disconnect();
      this.cell = this.open();
      this.onRestore?.();
    }
    await sleep(LOOK_GAP_MS);
    this.#isLooking = false;
  }
}
