// How a client tells a restore from a backup from an outage. It never reads below a height that it has seen, so at first it hears
// nothing. Once the new chain has passed that height, only the chain's own record shows the restore.

import { Cell, Client, keys, only, Reader } from "@tessellate/client";
import { EventCell } from "./event-cell.ts";
import { eventViews } from "./event-views.ts";

const READ_MS_MAX = 10_000;

/**
 * Whether the subnet is proved to be below a height that the cell's client has seen. A new client first has the subnet make a block for
 * it, so no source can show it an earlier state of the same chain.
 *
 * With `fetchProof`, it first looks at the proof which a server gives to all, so that a crowd in an outage opens no further connections.
 */
export async function isRestored(
  { client, id }: Cell<EventCell>,
  fetchProof?: (signal: AbortSignal) => Promise<Uint8Array>,
): Promise<boolean> {
  const [seen, stranger] = [client.seen(id.subnet), new Client(client.network)];
  const signal = AbortSignal.timeout(READ_MS_MAX);
  try {
    if (fetchProof) {
      const proof = await fetchProof(signal);
      const ranges = eventViews(new Cell(stranger, id, EventCell)).map((it) => it.range);
      if ((await stranger.readRelayed(id, ranges, proof)).stamp.height >= seen) return false;
    }
    const { stamp, isStale } = await stranger.readCell(id, [], { signal });
    return !isStale && stamp.height < seen;
  } catch {
    return false;
  } finally {
    stranger.disconnect();
  }
}

/** A block that a client has heard of. */
export interface LastBlock {
  timeUs: number;
  height?: number;
  /** As `lookBack` gave them, at that block or before. */
  forks?: string;
}

/**
 * Whether the subnet is proved to have been restored since it had that block, and its forks now. It fails while the subnet cannot yet tell.
 *
 * A fork is the chain's record of a restore, and rests on no clock. A time gap also shows data folders that went back by copy.
 */
export async function lookBack(
  { client, id }: Cell<EventCell>,
  { height = Infinity, timeUs, forks: earlier }: LastBlock,
): Promise<{ wasRestored: boolean; forks: string }> {
  const rows = [keys.timeGaps(), keys.forks(), keys.suspectedRestore()];
  const { pages } = await client.read(id.subnet, rows.map(only));
  const [gaps, row, suspicion] = pages.map((page) => page.entries.at(0)?.value);
  const forks = pairsIn(row).join(" ");
  const wasRestored =
    pairsIn(gaps).some(([from, to]) => from < timeUs && timeUs < to) ||
    pairsIn(row).some(([, highest]) => highest > height) ||
    // A lost block is above its fork, as is one that came after a restore. Only the earlier forks tell the two apart.
    (earlier !== undefined && earlier !== forks);
  if (!wasRestored && suspicion?.[0] === 0)
    throw new Error("the subnet cannot yet tell whether it has been restored");
  return { wasRestored, forks };
}

function pairsIn(row: Uint8Array | undefined): (number | bigint)[][] {
  const reader = row && new Reader(row);
  return reader?.list(() => [reader.u64(), reader.u64()]) ?? [];
}
