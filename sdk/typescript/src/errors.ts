import type { Rejection } from "./wire.ts";

/** Bytes that no honest replica would have sent. The client never throws this for a request: it asks another. */
export class Invalid extends Error {
  override name = "Invalid";
}

/** So many replicas gave the same lasting rejection that one of them is honest. */
export class Rejected extends Error {
  override name = "Rejected";

  constructor(readonly rejection: Rejection) {
    super(
      rejection.kind === "NonceUsed"
        ? "the call's nonce is used: another call took it, or this one ran so long ago that its outcome is gone. Read the cell to see which."
        : `the subnet will not take this request: ${rejection.kind}. Remove the cause, then ask again.`,
    );
  }
}

/** Time ran out. A call may still run: the client keeps its bytes, and `Client.resume` waits for it again. */
export class Unanswered extends Error {
  override name = "Unanswered";

  constructor(subnet: number, lastTrouble = "silence") {
    super(`subnet ${subnet} gave no certified answer in time (last: ${lastTrouble}). A call may still run.`);
  }
}
