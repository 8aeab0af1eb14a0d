# Long links that lose packets

**Not chosen.** [Datagrams with parity](datagrams.md) came later.

## The problem

With Links and World alone, holds had taken [1,902 ms](together.md#asking-again), where 1,250 are allowed. We guessed that each lost packet of a batch cost its voter a round trip.

**Most of that figure did not come back.** The same sale (`onsale --subnets 1 --scale 0.125 --cell-kib 1 --sites world --link-mbit 300 --seconds 20`) took 1,276 ms at 57905c5c, on a machine with a load average of 2 at its start.
The worst site took 1,414, against 1,087 without the links. The delay line needs three cores, so we suspect that the earlier machine was busy.

## BBR's pauses: built, and removed

`ss` showed a link with a window of four packets and 52 KB unsent. That is BBR measuring the round trip, which it does every 10 s, for 200 ms and up to two round trips.
No option turns it off, but choosing Reno and then BBR again starts the 10 s anew. Commit 660d23a9 did that every 4 s, on peers' sockets that had not been full.

| One run each | Without | With restarts |
|---|---|---|
| that sale's holds: median; worst p99; the worst site's, ms | 855; 1,276; 1,414 | 819; 1,193; 1,376 |
| its looks' worst p99; the worst site's | 505; 680 | 499; 746 |
| on 39 machines, packets that a London node sent again on its long links | 0.3 to 1.5% | **1 to 9%** |

We removed it for two reasons. A restarted BBR takes the least round trip from the kernel's record of the last five minutes, so after a route has lengthened, its window would stay too small. That is from our knowledge of its code, and was not tried.
And on real machines it lost many more packets, probably because it never left its fastest phase. Those two runs differed in their faults too.

## Options that were not built

| Option | Verdict |
|---|---|
| Reno or CUBIC | By Mathis's formula, Reno carries 190 KB a second at 300 ms and 0.1% loss. A link needed about 300 |
| A second connection, for votes | A vote would pass a lost batch, but its sender must hold the batches before it votes |
| All urgent messages on two connections, of which the first counts | It hides both a loss and a pause, and doubles the bytes of batches |
| Datagrams, with forward error correction | A few percent more bytes would hide almost every loss. It is a new transport, and the one that we would try next |

## What is left

A batch of 100 KB is 70 packets, so 7% of its copies lose one, and each of those holds up its link for a round trip. A block names batches of all 13 authors, and its maker sends its slices at the last moment.
So the larger a round's blocks, the more voters are late, which lengthens the round. Looks miss at far sites for a like reason: a pool whose replica is late asks the next, 120 to 200 ms further away.
