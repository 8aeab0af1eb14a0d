// A tenant's usage, and the steps of a call (docs/operate/diagnosis.md).

import { hasSubnet, readRows } from "./added-subnets.ts";
import { Reader } from "./borsh.ts";
import { equal, fromHex } from "./bytes.ts";
import type { Client, WaitOptions } from "./client.ts";
import { keys } from "./keys.ts";
import type { CellId } from "./network.ts";
import type { Stamp } from "./proof.ts";
import { readFailure, type Failed } from "./wire.ts";

/** What a tenant has used of one subnet since `sinceUs`, and what it holds there, as of the stamp. */
export interface Usage {
  stamp: Stamp;
  sinceUs: number;
  totals: Record<"gas" | "messages" | "calls" | "callBytes" | "storedByteUs", bigint>;
  levels: Record<"cells" | "modules" | "storageBytes" | "callsInFlight" | "queuedMessages", number>;
}

/** One run of a handler. */
export interface TraceStep {
  cell: CellId;
  handler: string;
  /** A client's key, or a cell. */
  caller: Uint8Array | CellId;
  /** The cells that awaited its answer, beginning with the one that the client called. */
  waiting: CellId[];
  height: number;
  timeUs: number;
  /** Orders the steps of one subnet. */
  ticket: number;
  gas: number;
  /** The failure that an answer handler was given. */
  given?: Failed;
  end: { kind: "replied" | "refused" } | { kind: "forwarded"; to: CellId; method: string } | Failed;
}

/** Here `undefined` is proof that the subnet has no such tenant. */
export async function usageOf(
  client: Client,
  subnet: number,
  tenant: number,
  options?: WaitOptions,
): Promise<Usage | undefined> {
  const { stamp, rows } = await readRows(client, subnet, [keys.usage(tenant)], options);
  const [row] = rows;
  if (!row) return undefined;
  const [sinceUs, writtenUs] = [row.u64(), row.u64()];
  const [gas, messages, calls, callBytes, stored] = [8, 8, 8, 8, 16].map((width) => row.integer(width));
  const [cells, modules, storageBytes] = [row.u32(), row.u32(), row.u64()];
  const levels = { cells, modules, storageBytes, callsInFlight: row.u32(), queuedMessages: row.u64() };
  const storedByteUs = stored + BigInt(storageBytes) * BigInt(Math.max(0, stamp.timeUs - writtenUs));
  return { stamp, sinceUs, totals: { gas, messages, calls, callBytes, storedByteUs }, levels };
}

/** The call's recorded steps in the tenant's cells, on all subnets, in the order in which they ran. */
export async function traceOf(
  client: Client,
  tenant: number,
  callId: string,
  options?: WaitOptions,
): Promise<TraceStep[]> {
  const id = fromHex(callId);
  const onSubnet = async (_: unknown, subnet: number): Promise<TraceStep[]> => {
    const [row] = (await readRows(client, subnet, [keys.trace(tenant, id)], options)).rows;
    return row && equal(row.take(32), id) ? row.list(() => readStep(row)) : [];
  };
  await hasSubnet(client, Infinity, options);
  const steps = (await Promise.all(client.network.subnets.map(onSubnet))).flat();
  return steps.sort((a, b) => a.timeUs - b.timeUs);
}

function readStep(row: Reader): TraceStep {
  const cell = (): CellId => ({ subnet: row.u16(), tenant: row.u16(), number: row.u32() });
  const end = (): TraceStep["end"] => {
    const kind = row.variant(["replied", "refused", "forwarded", "failed"]);
    if (kind === "forwarded") return { kind, to: cell(), method: row.string() };
    return kind === "failed" ? readFailure(row) : { kind };
  };
  return {
    cell: cell(),
    handler: row.string(),
    caller: row.bool() ? cell() : row.take(32).slice(),
    waiting: row.list(cell),
    height: row.u64(),
    timeUs: row.u64(),
    ticket: row.u64(),
    gas: row.u64(),
    given: row.bool() ? readFailure(row) : undefined,
    end: end(),
  };
}
