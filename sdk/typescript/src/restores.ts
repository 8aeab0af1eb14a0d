// **`paging.carry-on`.** Whether a later state is of the same chain as an earlier one, whatever the clocks said.
//
// A cell's store never changes while its `seq` stands still. So a rival, or a read that has lost its height,
// *carries on* from the furthest page so far, if all its ranges are in the store.
//
// A read's second page shows which incarnation made its last block. The new read's first page shows the
// cell's row, how far that maker has got, and the chain's time gaps. The new read starts from the beginning
// if `seq` has moved, that incarnation has ended, the earlier height lies in a gap, or over 60 s of block
// time lie between the two heights. All later reads then do so too. So no read joins anything across a
// restore, whatever the clocks said.

import { Reader } from "./borsh.ts";
import { equal, join } from "./bytes.ts";
import { keys, only, under } from "./keys.ts";
import type { Stamp } from "./proof.ts";
import type { Read } from "./reads.ts";
import type { Selection } from "./wire.ts";
import type { Page } from "./witness.ts";

/** A chain forgets none of its time gaps within this time. */
const GAPS_KEPT_US = 60_000_000;

/** The row that names the incarnation which made a state's last block. A subnet of version 13 has none. */
export interface Provenance {
  row?: { key: Uint8Array; incarnation: Uint8Array; height: number };
}

/** A state whose store has been read. */
export interface Ancestor {
  stamp: Stamp;
  provenance: Provenance;
}

export const provenanceRange = (): Selection => under(keys.latestIncarnations());

function incarnationsIn({ entries }: Page): NonNullable<Provenance["row"]>[] {
  return entries.map(({ key, value }) => {
    const reader = new Reader(value);
    return { key: join(key), incarnation: join(reader.take(8)), height: reader.u64() };
  });
}

/** Takes the answer to `provenanceRange`, unless that breaks off. */
export function provenanceIn(page: Page): Provenance | undefined {
  return page.resume ? undefined : { row: incarnationsIn(page).sort((a, b) => b.height - a.height)[0] };
}

export function ancestryRanges({ provenance: { row } }: Ancestor): Selection[] {
  return [only(keys.timeGaps()), ...(row ? [only(row.key)] : [])];
}

/**
 * Takes a read that begins with the `ancestryRanges`. A subnet goes back only by starting its nodes, so the chain is the same if that
 * incarnation has got as far in it. Dates can only add proof that it is not, which counts if the maker lies.
 */
export function descendsFrom({ stamp, provenance: { row } }: Ancestor, later: Read): boolean {
  const [gaps] = later.pages[0].entries.map(({ value }) => new Reader(value));
  const isInGap = gaps
    ?.list(() => [gaps.u64(), gaps.u64()])
    .some(([from, to]) => from < stamp.timeUs && stamp.timeUs < to);
  const goesOn =
    !row ||
    incarnationsIn(later.pages[1]).some(
      (it) => equal(it.incarnation, row.incarnation) && it.height >= row.height,
    );
  const ageUs = later.stamp.timeUs - stamp.timeUs;
  return goesOn && !isInGap && 0 <= ageUs && ageUs <= GAPS_KEPT_US;
}
