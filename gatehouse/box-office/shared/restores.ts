// How a client tells a restore from a backup from an outage. It never reads below a height that it has seen, so at first it hears
// nothing. Once the new chain has passed that height, only the chain's time gaps show what was lost.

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

/** Whether the subnet's chain is proved to have no block of that time. */
export async function lacksBlockAt({ client, id }: Cell<EventCell>, timeUs: number): Promise<boolean> {
  const { pages } = await client.read(id.subnet, [only(keys.timeGaps())]);
  return pages[0].entries.some(({ value }) => {
    const gaps = new Reader(value);
    return gaps.list(() => [gaps.u64(), gaps.u64()]).some(([from, to]) => from < timeUs && timeUs < to);
  });
}
