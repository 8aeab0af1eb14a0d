# Filling a fast link with a download

**Current.**

## The problem

A wiped node's [copy of 10 GB](cold-reads.md#25-gb-on-one-node-and-10-gb-to-a-second) used 22% of 1 Gbit/s, where 70% are needed, and its run had a violation that nobody read. That subnet had two nodes. With 2 GB it gave 20% again.

**The violation** came back when we made a copy too slow to finish, on 3 Mbit/s: "P21: the record is whole: user 18 has 0 final reads". A subnet of two has no quorum until the copy ends, so nobody answers the final reads.
The first record is gone, but its run had the same shape.

## The changes

| | Why | Its own gain |
|---|---|---|
| Wants are dealt to requests in turn | What a response leaves out is a row of subtrees that double in size. Cut into ranges, one request got nearly all the work | 576 responses for 124 MB, where there were 859 |
| 32 open requests at a source, not 16 | Loss makes a response take several round trips | With the next three, 50% became 63% on a busy machine |
| A short response earns only part of a place, and the source with most places free is asked first | See below | A trickling liar's download: 1.13 s, not 1.81 |
| A source asks its disk for a whole subtree at once | An old state's records lie anywhere, so a piece took 600 reads in turn | Not measured: our copies' sources had new states |
| It does not cache the branches that it has sent | Its executing thread took each of them in, and evicted others | Not measured |
| A second snapshot is chosen before any block runs | It waited for the next offers, and then for two full blocks | 0.25 s, in bug 149's story of 60 s |

**What went wrong.** Dealing alone broke a test of liars. Their tiny answers earned places, each new place split the work further, and 12 MB came mostly as single leaves.
We thought of calling a short answer a fault, but a liar would only send a little more.

## Figures

Four nodes had 2 GB of live rows each, 256 MiB of cache, disks in memory, no load and `--link-mbit 1000`, on a separate 32-core EPYC VM. One was wiped. All runs passed the checker.

| | 2aa230a9 | 6288853e, and a source's slack for late timers |
|---|---|---|
| of its link, % | 73.7; 75.2; 72.5 | **80.9; 80.2; 80.3** |
| serves after, s | 25.3; 24.8; 25.8 | 23.1; 23.3; 23.2 |
| a node's peak memory, MiB | 533; 508; 517 | 707; 716; 714 |

So the old build already met the target with three sources, and the miss was that of a lone one. The memory is probably that of [checkpoints' parts](checkpoint-thread.md).

One run with 10 GB and 2 GiB of cache used **85.6%** of the link. Our trace was too short for it, so it had not finished when the run ended. By calculation it needs 110 s, and 25 GB need 4.6 minutes.
A lone source was not measured again. We suspect TCP there: at this rate some packet is lost in every round trip, and a socket's 4 MiB cannot cover the repair.

## The drills

Both ran at a6c6da4c on a machine at a load average of 200 to 400, and **both missed**. No promise was broken. Neither was run on a quiet machine.

| `thin-links` | Holds, ms (1,000) | Of a wiped node's link, % (70) | Serving after, s |
|---|---|---|---|
| 300 Mbit/s, twice | 3,384; 1,718 | 35 to 39; 38 to 42 | 27 to 30; 22 to 26 |
| 2aa230a9, between those | 2,458 | 38 to 44 | 21 to 26 |
| 100 Mbit/s | 4,859 | 47 | not within 75 |

So these runs show no difference between the builds. The emulated links ran up to 20 ms late, which the bulk budget may take for a queue.
`cold-state --nodes 4` left 199,229 events unanswered. The disk gave a probe 42,000 reads a second, where four nodes need about 90,000.
