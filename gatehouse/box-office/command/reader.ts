// A server's view of the event. After a restore from a backup it begins anew, since its client would refuse the restored state.

import { setTimeout as sleep } from "node:timers/promises";
import type { Cell } from "@tessellate/client";
import type { EventCell } from "../shared/event-cell.ts";
import { isRestored } from "../shared/restores.ts";

const LOOK_GAP_MS = 2_000;

export class Reader {
  cell: Cell<EventCell>;
  #isLooking = false;

  constructor(private readonly open: () => Cell<EventCell>) {
    this.cell = open();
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
    }
    await sleep(LOOK_GAP_MS);
    this.#isLooking = false;
  }
}
