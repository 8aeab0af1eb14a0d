# Execution falls behind

**Partly replaced:** shrinking blocks when execution lags is now [a window on execution](flow-control.md).

**The problem.** Consensus does not wait for execution, so nothing in it stops finalized blocks from piling up. The excess has to be
refused before it is ordered, since afterwards it must run. The runs are in [docs/drills.md](../testing/drills/README.md).

## Two brakes

| Option | |
|---|---|
| Withhold votes while execution lags | Reasoned about. A few slow nodes would stop the rounds, and with them everything else |
| Bound a block's gas, and leave the rest in inboxes | Built. Inboxes that hold 3 to 6 blocks' gas make ingress say `Overloaded` (rule G5) |
| Shrink blocks by how far a quorum's execution lags | Built, for when gas takes longer than it is priced at (rule H4) |

The drill has a sale for each. At the usual pace a block's gas should run out before its time does; with unpaced rounds consensus really
is the faster. In every run each excess call got "send it again later", and the cells' counts equalled the certified replies.

## Empty blocks were no brake

Past a lag of 6 a maker made empty blocks, but at the busy pace. With unpaced rounds they raced ahead of the full ones that were still
executing, and each had to be voted on and certified by nodes that were short of CPU already. Now a maker that far behind acts as if it
had no work. Finalization then led the quorum's execution by 8 heights at most.

We expected that to cure the gap of 37 heights that we had seen, and it did not: the next runs had 40 and 33. That figure is of the
*slowest* node. Blocks are paced by the quorum, so when execution is the bottleneck, up to f nodes that get less CPU drift behind until they
fetch a snapshot. Pacing by the slowest would hand any one node the throttle. The drill still holds every node to 16, and misses.

## Useful work

It should stay above 80% of its peak, and in no run did it: the worst five seconds had 17% to 78% of the best. Every run shared its cores
with builds whose demand swung by more than that, and the capacity measured at the start ranged from 214 to 813 calls a second. So the
figure shows neither that the design collapses nor that it does not. One suspect of our own: a block that has had to wait for a processor cuts
the allowance of heavy clients, which the drill's are, and that recovers slowly. This needs a run on a quiet machine.

## With enough CPU

On an 8-core machine of its own the drill passed, paced and unpaced: useful work stayed at 97% and 89% of its peak, and no node was more than
3 heights behind. So the collapse was the shared machine's. A node with less CPU than the quorum will still drift, as said above.
