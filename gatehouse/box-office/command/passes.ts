// Passes, which let a buyer's or a gate's device call the event. Any server that has the issuer's key can give them.

import { fromHex, toHex, type Cell, type IssuePass } from "@tessellate/client";
import { z } from "zod";
import type { EventCell } from "../shared/event-cell.ts";
import { Refused } from "./bridge.ts";

/** The cell limits an account's sign-ins within the same span, which bounds the passes that one card can have. */
const BUYER_PASS_MS = 3_600_000;
/** Gates go on for at least half of this while the server is away. */
const GATE_PASS_MS = 24 * 3_600_000;
const BACKDATING_MS = 60_000;
const READ_MS_MAX = 5_000;

const passRequest = z.object({ key: z.string().regex(/^[0-9a-f]{64}$/), seen: z.int().default(0) });

export async function givePass(cell: Cell<EventCell>, issue: IssuePass, body: unknown): Promise<object> {
  const request = passRequest.parse(body);
  const key = fromHex(request.key);
  const { values, stamp, isStale } = await cell.read([cell.entry("holders", key), cell.entry("gates", key)], {
    signal: AbortSignal.timeout(READ_MS_MAX),
  });
  const lifeMs = [BUYER_PASS_MS, GATE_PASS_MS].find((_, index) => values[index] !== undefined);
  // The device asks again after this error, and would not after a refusal.
  if (isStale || (!lifeMs && stamp.height < request.seen))
    throw new Error("this server's view of the event is behind");
  if (!lifeMs) throw new Refused("This device has no account, and is no gate.");
  const span = { fromMs: Date.now() - BACKDATING_MS, untilMs: Date.now() + lifeMs };
  return { pass: toHex(await issue(key, span)), until_ms: span.untilMs, height: stamp.height };
}
