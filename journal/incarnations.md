# Telling whether a state descends from a block

**Partly replaced:** clients' reliance on gaps in time is now [restores without clocks](restores-without-clocks.md).

## The problem

A node and a backup both inferred "same chain" from gaps in time ([bug 235](bugs/bug-235-another-chain-adopted.md), [bug 730](bugs/bug-730-refresh-took-another-chain.md)). That misses a short gap, a forgotten one, and clocks that were set back.
The simulator showed the last two: the only node with a saved call took the other chain's snapshot.

## Options

| Option | Why not |
|---|---|
| `tess restore` has the first block record the branch | A subnet also goes back by disk snapshots and copied folders, where no tool runs. One lying maker could leave the record out |
| Every start leaves a permanent row | A liar could add one with each block, about 30 MB a day for four of them at the busy pace |
| A Merkle mountain range of block hashes | The root is small, but a proof for any old height needs every hash |
| One byte of each block's hash | It grows for ever, and misses a single lost block once in 256 |
| **Each block names its maker's incarnation, and the state lists each incarnation's last height** | chosen |

Only the last was built. It is a version vector, and needs no notion of a restore: going back takes new processes, so an incarnation that made a lost block has no block that high on the other chain. Each maker has its own bounded list,
so a liar can spoil only the evidence of its own blocks. The list is computed from the blocks alone, so a block of the same chain is never disowned, whatever its maker claims.

## What we could not remove

We had hoped to delete the gaps. A client holds only a header, which names no maker, and blocks of version 13 name no incarnation. So gaps stay for those two, and one is now written at each incarnation's first block, however short it is.

## Cost

Eight bytes in each block, one write of 16 bytes for each block, and at most 16 KB of state for each seat. With [bug 735](bugs/bug-735-randomness-repeated.md)'s row, an empty round reads 17 rows, so its bound in the simulator's `counts` rose from 14 to 18.
