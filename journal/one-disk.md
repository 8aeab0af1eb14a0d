# 104 nodes on one disk

**Current.**

**The problem.** At 333bc19b, `onsale --scale 1` gave holds of 18 s on a quiet 32-core machine with AVX-512 IFMA, and used only 24 of its cores.

## What that sale's record shows

- The first second's holds took 4.9 s at the median, while its looks took 36 ms. So no backlog caused it, and no shortage of CPU.
- The disk wrote 487 MB/s, which is about [all that it gives](stretching.md), and read 66 MB/s although the whole state was in memory.
- The layout is 26 GB on 104 nodes, which takes that disk most of a minute. The driver gave it 8.6 s and 22 s more to go quiet, and then began without a word.

So we infer that the sale began under the layout's checkpoints. That run had no trace of the disk to prove it.

## A profile

57905c5c ran `--scale 1 --cell-kib 10 --seconds 10` once on the same machine, beside builds, with debug logs. That has a fifth of the state, and did go quiet.
**Holds took 457 to 537 ms at p99 in each of the first six seconds,** and 1,315 in the worst window. They rose from the second in which the profiler began, so we cannot say whether they would have risen without it.
The nodes used 20.9 cores, and the driver 3.8.

| Thread | Cores | Mostly |
|---|---|---|
| state | 8.7 | copying, the trie's cache misses and the allocator |
| replica | 5.0 | nothing over 0.4 cores |
| verifier | 3.1 | signatures |
| clients | 2.3 | witnesses, the allocator and sockets |
| checkpoint | 1.6 | encoding, and the scrub |
| log | 0.6 | |

| Suspect | Verdict |
|---|---|
| The pacemaker keeps rounds short | No. The pace stood at 140 to 149 ms, and its limit is 150 |
| Thin streams' fixed cost | Not at that pace. All that the replica's thread does is a quarter of the nodes' CPU |
| Huge pages and page faults | No function of theirs was among the heavy ones |
| Longer waits for checkers | Not measured apart. In the first six seconds, finality and execution left about 55 ms of a certificate's age on the busiest subnet, trip included |
| Syncs | 4 to 8 ms at the median, against 0.6 on an idle disk. A block waits for three |
| **The scrubs,** which nobody had suspected | The disk served 20,000 to 30,000 reads a second, beside 5,000 writes, from ten seconds after the nodes began. That is when a scrub drops a segment from the cache and begins to read it back |

## What we changed

- **The driver waits for the layout** as long as a disk of 200 MB/s would need, and says so if the nodes are still busy. This changes the measurement, and makes no node faster.
- **A node that runs 1,000 messages a second scrubs at a tenth of the rate.** Under a load that never ends, damage is found ten times later: a pass over 25 GB takes 33 hours or more, and took 3.3.
  Stopping altogether would never find it. Going by the time of syncs would need a threshold for each kind of disk.
- **Bug 661: a missing checker holds up a block for 1.5 s at most,** beyond the timeout and the slack. `checkers.time` grew with the pace times the calls, and the outside check saw 5.3 s without an answer at a pace of 1 s.

**None of these was timed by itself.** [Version 13's sales](version-13.md) have them all.
