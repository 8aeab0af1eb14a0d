# Nonces and early calls

**Current.**

**The problem.** A user's calls reach different replicas, and so different batches, in any order. They must run in nonce
order. Bots send each call once and never retry, so every call of theirs that is refused leaves a gap for ever, and all
their later calls to that cell are early. Under overload, early calls are therefore not the rare case: they may be most
of the traffic. And keys are free.

## Where an early call waits

All of these were reasoned about; only the last was built.

| Option | Trie work for an early call | For a call in order |
|---|---|---|
| Turn it away, and let the client retry | none | none, but each reordering costs a round trip and a block |
| A row under (cell, client, nonce), a row in a queue by age, and a count for the client | 3 writes, 3 deletes | a second read, to see whether its successor waits |
| The same, with a count in the cell's row to skip that read | the same | the same on any cell that bots call, which is every hot one |
| **One row at the end of the tenant's queue; the indexes in memory** | 1 write beside the last, and a share of one range delete | nothing |

The indexes are rebuilt by one scan when a state is opened. That puts a cache on the path that decides the root, so
every test runs a twin executor that drops its caches before each block, and compares everything.

Measured (`cargo bench -p tess-execution --bench blocks`; a 32-core Xeon VM with a load average near 37): blocks of
1,500 calls that are all early, each pushing out an older one, took 5.5 µs a call at the median and 9.9 in the worst
block. That is a fifth of what a call that runs cost in the same run.

## When the room is full

The first plan was to refuse newcomers. Then a flood of fresh keys fills the room once, and every honest call that is
overtaken is refused for as long as the flood's calls live. Dropping the *oldest* turns that round: an honest call waits
for a block or two, and to push it out the flood must get some 20,000 calls ordered in that time. The room is
for each tenant, so a flood harms no other, and a single key may fill 1/64 of it. Dropping is done at the end of a block,
so calls that were only shuffled within one are always safe.

## Whether early calls expire

Calls do not expire, so at first neither did these. But eviction alone would keep 8 MiB of dead calls for each tenant in
every checkpoint and snapshot, and would let a call run hours after its sender gave up. They now go after 20 s of running
time. This is safe because being dropped is the same as being turned away: the nonce is unused, and the same bytes work.

## What is left

- A nonce row is never removed, since that would let old calls be replayed. It counts 64 bytes of the tenant's storage, so
  fresh keys can fill a small quota. Then new clients are turned away, and old ones carry on.
- The owner's calls to its manager are exempt from that, or a full tenant could not be upgraded out of trouble.
