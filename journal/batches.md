# Batches: how calls reach every replica, and who checks them

**Partly replaced:** when and by whom a batch is checked is now [naming batches](naming-batches.md).

## The problem

Every call has to reach 13 replicas, and its signature costs 5 to 10 µs to check, even in a batch. The whole launch on one
machine leaves about 35 µs a call for each replica. In the first profile of the on-sale (two subnets at the launch rate)
the verifier's thread was 24% of a node's CPU, second only to the state. Each node also sealed a batch every 40 ms,
whatever the rounds were doing: three times the messages that were needed.

## Spread ahead, or carried in the block

Both were built, and are in `f413734` (the second behind the feature `calls-in-block`).

- **Spread ahead.** A node sends its batch to all its peers. Blocks name batches by hash.
- **In the block.** A node sends its batch to the round's first maker alone, and again to each later one until a block
  takes it. The maker sends the calls on with its block, and everyone checks them before voting.

The standard on-sale on an 8-core EPYC VM. Worst-window p99 in ms; CPU of all replicas in seconds.

| Run | Spread ahead: hold, CPU | In the block: hold, CPU |
|---|---|---|
| 2 subnets, 4,800 calls/s, seed 21 | 298, 101 | 287, 105 |
| the same, seed 22 | 300, 105 | 289, 102 |
| 1 subnet, 7,500 calls/s, seed 24 | 300, 56 | 295, 65 |
| the same, seed 25 | 299, 55 | 287, 58 |
| 2 subnets, 4 of 13 killed | **563**, 108 | **952**, 103; a top-up missed the second row |

We expected the block to lose clearly on CPU, since all 13 check every signature. It nearly tied. One check of a thousand
signatures is the cheapest kind, and it saves two of a round's five broadcasts, which cost more than we had allowed. It is also
10 ms quicker. It loses where it matters: calls handed to a dead maker wait for the next round, and the rank that steps in
has nothing to put in its block. It also sends a whole block down one node's link on the critical path, which loopback
hides (2 MB to 12 peers is a second at 200 Mbit/s; reasoned, not run). Batches stay spread ahead.

## f + 1 checkers

If f + 1 nodes say that they checked a batch, one of them is honest. The word is only for the hearer's own use and comes
over an authenticated link, so it needs no signature. A node that has waited 60 ms checks for itself, and passes over
the latecomers next time, so four dead nodes cost one wait and not one a round. It adds one message delay before a maker
can use a batch.

With it, the verifier is 12% of a node's CPU (about 3 µs a call). This went in together with one batch a round and a new
allocator, so the gain in total CPU is not separated.

## When to seal

Once a round, as late as will still make the next block. The first version left 50 ms, and the p99 of a hold was 390 to
400 ms against a median of 236. The logs showed blocks of 9 batches followed by blocks of 19: sealing falls just when
every node is executing the block before, so a batch was sometimes a few milliseconds late, and then waited a whole round.

A longer lead would have charged every call for that. Instead the first maker waits, for 30 ms at most, while it holds a
batch whose attestations are on their way. The lead went down to 45 ms and the p99 to about 300.

**A wrong guess.** A run of slow blocks about 20 s into each trial looked like the cost of freeing a pinned state. Their
times did not line up with the pins. It was the profiler starting.

**The lead is learned.** A fixed 45 ms suits a 30 ms round trip and nothing else. Between loaded machines, whose tunnels added
some 7 ms to each hop, most rounds ran to the end of the maker's wait and blocks again had from 11 to 21 batches. So a node
now times its own batch until f attestations are back, which is the same journey as to a maker. At 16 subnets on 26 machines
the p99 of a hold went from 520 and 518 ms to 459, and of a buy from about 1,000 to 902. The first version was no better
(497 and 1,033): whenever the estimate shrank, the block just sealed for seemed due another batch, and blocks had 24.
