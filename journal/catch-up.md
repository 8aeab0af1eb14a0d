# Coming back, and staying within memory

**Partly replaced:** the heavy clients' allowance is now [one window for load](one-window.md).

Checkpoints, snapshots and eviction were built against models and the simulator. This is what happened when they first
ran on real processes under load. The figures of every run are in [docs/drills.md](../testing/drills/README.md).

## Writes can outrun the checkpoint

Only what is saved can be evicted. While `big-state` filled 4 GB at about 90 MB/s, three nodes stayed at 790 to 850 MB
and the fourth climbed to 1,430 MB, with 600 MB less on its disk than its neighbour. Our reading of the code, which we
did not trace: a checkpoint's parts take their turn on the state worker behind up to four blocks. A node that keeps up
has gaps between blocks. The slowest has none, so it writes 8 MiB for every 50 MB that it executes, and the other three
are a quorum without it, so nothing slows the chain.

- *Larger parts* would move the point at which it happens, and lengthen every pause. Only reasoned about.
- *Refusing calls when memory is short* protects the node that refuses, but the calls come in through the others. Only
  reasoned about.
- **Hold execution** (rule H6) while unsaved nodes alone are over the budget and a checkpoint is under way. The parts
  then have the worker to themselves. It cannot deadlock, since a checkpoint never waits for execution. With it the
  worst node peaked at 855 MB during the fill, and was `Behind` for 8 s at the end of it (33 s in the next run).

We set the bar at the whole budget, not at the half where checkpoints begin to hurry. Pinned versions hold unsaved nodes
that no checkpoint will take, and a busy subnet with a small state must never pause for those.

## The budget counted bytes that the allocator does not give

A value of 1 KiB with its key and hash is about 1,090 bytes, and gets a block of 1,280. So a budget of 537 MB of such
rows took 630. Leaves are now counted at the allocator's size, and a full node went from about 735 MB to 650. Under the
sale both then grow by over 200 MB. We take that to be holes that evicted rows leave and that smaller buckets cannot fill,
but have not shown it. So allow a process twice its budget.

## A hiccup was held against heavy clients

In the third run of `big-state` the sale met its target, and the 2,000 calls a second beside it did not: 702 ms. The slow
ones, 1,280 of 239,000, came in three spells, of which the longest followed a node's catching up. Those calls come from a
thousand keys, so ingress classes them as heavy. One slow block cut the heavy clients' allowance elevenfold, a second took it
below what they were sending, and a node that had been catching up started from the minimum. Now a cut needs a second slow
block within a second, and some heavy call admitted since the last. We inferred this cause from the code and the timing.

## What a snapshot costs

With 250 MB under load, a node 50,000 heights behind served after 6.0 s, a wiped one after 5.8 s, and one that had missed
a tenth of the changes after 2.1 s. Every second row had changed, so the far node fetched nearly everything, and the
outlines cost it almost nothing.

The weak case is the opposite one. With 4 GB, a node restarted on a checkpoint 25 s old, chose a snapshot, and needed 7.9 s
for some 50,000 scattered rows. Another restart, on a newer checkpoint, replayed its log and served after 1.5 s. An outline
is seven levels deep, so each changed row should cost both ends a hundred or more cold branches. That grows with the changes
and not with the state, but the factor is large. Shallower outlines near the leaves are the thing to try.

## A damaged log forgot that it was damaged

A segment is pruned by the greatest height in it, and that was taken from the records that survived. So pruning could remove
a segment whose lost heights were still wanted, and the next start would report a sound log. Such a segment now takes the
greatest height of the whole log.

## Wrong guesses

- The second run of `big-state` had a p99 of 31 s for its own calls, against under 2.5 s for the sale's, during such a stall
  as is described below. We suspected our driver and rewrote it, but the allowance fits at least as well. It was not settled.
- We expected 50,000 unpaced heights to take five minutes. They took 18, at a load average of 100 to 200.
- Several runs missed their waits for five to fifteen seconds, and we began to look for the cause in serving snapshots.
  But a network with no faults, running beside them, slowed in the same seconds. Each time we had just deleted or written
  gigabytes on the one disk, which is mounted with `discard`. A subnet on one machine shares that disk, so all its syncs
  stall together.

## Asking the dead

The second check of the promises timed stalls by the clients' clock, and found 6 to 8 s when the four nodes that are down change
places. The returning nodes asked for each missing batch in order of index, dead peers included, and backed off; the doubled answers
then taught them to wait longer still. They now ask peers that they have heard from. The same trials stall for 1.6 and 1.8 s.
