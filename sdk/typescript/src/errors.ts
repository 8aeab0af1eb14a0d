// Every way in which a request can end without its answer.

import type { Call } from "./call.ts";
import type { CellId } from "./network.ts";
import type { Outcome, Rejection } from "./wire.ts";

/** Bytes that no honest source would have sent. The client never throws this for a request: it asks another. */
export class Invalid extends Error {
  override name = "Invalid";
}

/** A page could not load the worker that checks signatures. The next check tries again. */
export class WorkerLost extends Error {
  override name = "WorkerLost";

  constructor() {
    super("pairing-worker.js could not be loaded");
  }
}

/** Time ran out for a read. From a call it means that the call was never stored or sent, so it cannot run. */
export class Unanswered extends Error {
  override name = "Unanswered";

  constructor(
    subnet: number,
    lastTrouble = "silence",
    /** For a call that found no room: what several sources said of the first call that is in its way. */
    readonly rejection?: Rejection,
  ) {
    super(
      rejection
        ? `the call was not signed, since subnet ${subnet} turns away the earlier calls to its cell (${rejection.kind}).`
        : `subnet ${subnet} gave no certified read in time (last: ${lastTrouble}). Try again.`,
    );
  }
}

/**
 * A signed call has no certified last verdict. That is never a refusal or a failure, so do not make the call again.
 * `Client.resend` waits for it again, and so does `Client.resume` unless the rejection is `NonceUsed`, or its cell has been deleted.
 */
export class NoOutcome extends Error {
  override name = "NoOutcome";

  constructor(
    readonly call: Call,
    /** `pending` if it is certified that the call has started. Otherwise it may have run, or may yet run. */
    readonly state: "pending" | "unknown",
    /** What several sources said, if that is why the wait ended. `NonceUsed` is borne out by a certified read. */
    readonly rejection?: Rejection,
    options?: ErrorOptions,
  ) {
    const known =
      state === "pending" ? "is pending: it has started" : "has an unknown outcome: it may have run";
    const advice =
      rejection?.kind === "NonceUsed"
        ? "Its nonce is used and no outcome is on record, so read the cell to see what happened."
        : rejection?.kind === "UnknownCell"
          ? "There is no such cell. If it has been deleted, the call can no longer run."
          : `${rejection ? `It is turned away for now (${rejection.kind}), but` : "It"} may yet finish. Resend it to find out.`;
    super(`the call ${known}. ${advice}`, options);
  }
}

/** Since a restore, two cells have one member's name. */
export class TwoCells extends Error {
  override name = "TwoCells";

  constructor(readonly cells: CellId[]) {
    const ids = cells.map(({ subnet, tenant, number }) => `${subnet}.${tenant}.${number}`);
    super(
      `cells ${ids.join(" and ")} both have that name since a restore. The tenant's owner must delete one.`,
    );
  }
}

/** The height of a cursor is no longer kept. Start again, or carry on from the cursor's key at a newer height. */
export class CursorExpired extends Error {
  override name = "CursorExpired";

  constructor(height: number) {
    super(`height ${height} can no longer be read. Start again, or carry on from the cursor's key.`);
  }
}

/** The cell's module does not declare something as the client's interface does. From a call it means that the call was never signed. */
export class InterfaceChanged extends Error {
  override name = "InterfaceChanged";

  constructor(cell: string, { kind, name }: { kind: string; name: string }) {
    super(
      `the module of cell ${cell} does not declare the ${kind} ${name} as this program knows it. Make its types again.`,
    );
  }
}

/** A call is saved, with this outcome, but its bytes cannot be trusted to mean what the interface says. Do not make the call again. */
export class Undecoded extends Error {
  override name = "Undecoded";

  constructor(
    readonly outcome: Outcome,
    cause: Error,
  ) {
    super(`the call is saved, and the cell ${outcome.kind}, but that cannot be decoded: ${cause.message}`, {
      cause,
    });
  }
}
