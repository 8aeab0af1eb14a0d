// **`nonce.lost`.** Calling a cell again after a restore has made it forget nonces.
//
// A subnet that is restored from a backup forgets nonces. So when a call has waited about 3 s, the client
// reads its nonce, at any height. If the state lacks nonces which are proved to have been used, the client
// uses them up again with calls that fail, one first and then many at once. An accepted call that has no
// verdict takes its own nonce again.
//
// Pools do the same, so `tess resend` may also send their folder's earlier pending calls to that cell. See
// journal/clients-after-a-restore.md.

import { onAbort } from "./aborts.ts";
import { Reader } from "./borsh.ts";
import type { Call } from "./call.ts";
import { Delivery } from "./delivery.ts";
import { run } from "./hedging.ts";
import { keys, only } from "./keys.ts";
import { cellName, type CellId } from "./network.ts";
import { Query, type Context } from "./reads.ts";

/** No cell has this method, so a call of it takes its nonce, and fails. */
const NO_METHOD = "(a gap in the nonces)";
const FILLERS_AT_ONCE = 64;
const READ_EVERY_MS = 1000;

/** What the filling of a gap asks of the user's outbox. */
export interface Signer {
  publicKey: Uint8Array;
  sign(cell: CellId, nonce: number, method: string): Call;
  pass(tenant: number): Uint8Array | undefined;
  /** Returns whether a kept call has this nonce, and if so makes sure that it is being sent. */
  sendKept(cell: CellId, nonce: number, signal: AbortSignal): boolean;
}

/** A restored subnet is at first below the heights that its users have seen. The answer is never shown to them. */
class AnyHeightQuery extends Query {
  override isOneTry = true;

  protected override get seen(): number {
    return 0;
  }
}

/**
 * Fills the nonces that a subnet has lost with calls that do nothing. Each takes a nonce that is proved to have been used, so on
 * a chain that has lost nothing none of them can run. That is why they need no store, and why any certified state may start this.
 */
export class LostNonces {
  /** By cell, when its nonce may next be read. */
  readonly #readFromMs = new Map<string, number>();

  constructor(
    private readonly context: Context,
    private readonly signer: Signer,
  ) {}

  /** Fills any gap, until the signal fires. A failure is left for the call that waits to find out. */
  fill(cell: CellId, signal: AbortSignal): void {
    if (performance.now() < (this.#readFromMs.get(cellName(cell)) ?? 0)) return;
    this.#readFromMs.set(cellName(cell), Infinity);
    void this.#fill(cell, signal)
      .catch(() => {})
      .finally(() => this.#readFromMs.set(cellName(cell), performance.now() + READ_EVERY_MS));
  }

  async #fill(cell: CellId, signal: AbortSignal): Promise<void> {
    // Before the read, so that calls which end meanwhile are not taken for lost.
    const end = this.context.memory.usedNonces(cell);
    if (end === 0) return;
    const range = only(keys.nonce(cell, this.signer.publicKey));
    const query = new AnyHeightQuery(this.context, cell.subnet, [range], "AnyAge");
    const [entry] = (await run(query, signal, () => query.unanswered())).pages[0].entries;
    // One goes alone, since only its verdict shows that the state was not merely old.
    for (
      let [next, count] = [entry ? new Reader(entry.value).u64() : 0, 1];
      next < end;
      count = FILLERS_AT_ONCE
    ) {
      const nonces = Array.from({ length: Math.min(count, end - next) }, () => next++);
      await Promise.all(nonces.map((nonce) => this.#take(cell, nonce, signal)));
    }
  }

  async #take(cell: CellId, nonce: number, signal: AbortSignal): Promise<void> {
    signal.throwIfAborted();
    if (this.signer.sendKept(cell, nonce, signal)) return;
    const giveUp = (): void => filler.fail(filler.noOutcome());
    const filler: Delivery = new Delivery(this.context, this.signer.sign(cell, nonce, NO_METHOD), {
      isAccepted: () => false,
      noteAccepted() {},
      pass: () => this.signer.pass(cell.tenant),
      earlier: () => [],
      sendEarlier() {},
      fillLostNonces() {},
      checkNonce: (ending) => ending && giveUp(),
      checkCell: giveUp,
    });
    const stopListening = onAbort(signal, giveUp);
    filler.start();
    await filler.result.finally(stopListening);
  }
}
