// Passes, which let a buyer's or a gate's device call the event. Any server that has the issuer's key can give them.

import { fromHex, toHex, type IssuePass } from "@tessellate/client";
import { z } from "zod";
import { Refused } from "./bridge.ts";
import type { Lookups } from "./lookups.ts";

/** The cell limits an account's sign-ins within the same span, which bounds the passes that one card can have. */
const BUYER_PASS_MS = 3_600_000;
/** Gates go on for at least half of this while the server is away. */
const GATE_PASS_MS = 24 * 3_600_000;
const BACKDATING_MS = 60_000;

const passRequest = z.object({ key: z.string().regex(/^[0-9a-f]{64}$/), seen: z.int().default(0) });

export async function givePass(lookups: Lookups, issue: IssuePass, body: unknown): Promise<object> {
  const request = passRequest.parse(body);
  const key = fromHex(request.key);
  const holder = await lookups.read(lookups.cell.entry("holders", key));
  const isBuyer = holder.values !== undefined;
  const { values, stamp, isStale } = isBuyer ? holder : await lookups.read(lookups.cell.entry("gates", key));
  const lifeMs = isBuyer ? BUYER_PASS_MS : values !== undefined && GATE_PASS_MS;
  // The device asks again after this error, and would not after a refusal.
  if (isStale || (!lifeMs && holder.stamp.height < request.seen))
    throw new Error("this server's view of the event is behind");
  if (!lifeMs) throw new Refused("This device has no account, and is no gate.");
  const span = { fromMs: Date.now() - BACKDATING_MS, untilMs: Date.now() + lifeMs };
  return { pass: toHex(await issue(key, span)), until_ms: span.untilMs, height: stamp.height };
}
