// A client never reads below a height that it has seen, so after a restore from a backup it hears nothing. This tells that from an outage.

import { Cell, Client } from "@tessellate/client";
import { EventCell } from "./event-cell.ts";
import { eventViews } from "./event-views.ts";

const READ_MS_MAX = 10_000;

/**
 * Whether the subnet is proved to be below a height that the cell's client has seen. A new client first has the subnet make a block for
 * it, so no source can show it an earlier state of the same chain.
 *
 * With a `site`, it first looks at the proof which that server gives to all, so that a crowd in an outage opens no further connections.
 */
export async function isRestored({ client, id }: Cell<EventCell>, site?: string): Promise<boolean> {
  const [seen, stranger] = [client.seen(id.subnet), new Client(client.network)];
  const signal = AbortSignal.timeout(READ_MS_MAX);
  try {
    if (site) {
      const proof = new Uint8Array(await (await fetch(`${site}/api/event`, { signal })).arrayBuffer());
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
