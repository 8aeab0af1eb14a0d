# A skip block, so that a round needs no maker

**Current.**

## The problem

Seeds 807036, 1007863 and 900571 stopped finalizing for over 5 s. Every clock was fast, slow disks held a round open until all the makers had made
a block, and then the clocks were set right. Each block was now dated ahead, and no maker may make a second. The stall lasted as long as the
step of the clocks, which was 598 s when a reviewer tried ten minutes. Restarting did not help.

A round could end only with some maker's one block. So every reason to refuse a block had to run out, and we had added those one at a time:
a wait for stale blocks, a wait for blocks without room, and a rule for breaking a promise.

## The options

| Option | Why not |
|---|---|
| Let a maker make a second block | It could not be told from equivocation |
| Accept an early block after a timeout | Liars could then move block time as far as they liked |
| **An empty block that every node builds for itself, ranked last** | Chosen. It is the dummy block of Simplex |

The choices within it:

- *The vote is unconditional.* A first sketch voted for the skip block only when no other block was valid. But five nodes can find a block valid
  while four find it too early, and then neither block gets a quorum.
- *f + 1 votes do not draw a node in* (N5). Four liars and one honest node whose round opened early could otherwise skip any round.
- *One parent, the lowest hash.* Skipping on every notarized parent would add a branch in each slow round.
- *The timeout is 2f + 3 rank delays,* about 1 s at launch. f + 2 would do when all nodes know of the work, but liars can show work to only some.

## What went with it

Stale blocks and payloads without room are now simply refused, unless f + 1 have voted for them. Before, a payload got through after a timeout
whether or not there was room, so execution did not strictly bound payloads. R4 is gone ([signer.md](signer.md)).

## What it does not cure

We had expected to delete the rule that makes blocks empty after many unfinalized rounds ([stuck-rounds.md](stuck-rounds.md)), and to find seed 508299 cured.
Its trace showed another problem: rounds that do end, but are not finalized. One node of three had room and ranked first four times in a row. Each time its
payload was refused, an empty block won, and it could not vote to finalize that. A liar had left the round-trip estimate high, so each such round took
over a second, and the old rule waited for f + 3 of them.

Now a maker acts as if it had no room while a round that it lost is unfinalized. So each of the at most f nodes with room costs one round, and the rule has no
threshold. With three nodes of four up and one with room, the most rounds unfinalized at once over 300 s fell from 5 to 2. Our first version gave 3: it made the block empty, but the node still opened its rounds sooner than the others, and lost again. Making room a fact that a block proves, with an endorsement, would
end the disagreement altogether. We did not build that: it adds nine signatures to every block, and it widens the window on execution from two heights to three or four.

## The rank delay allows for the maker's sync

With syncs of 100 ms and no faulty node, 92 of 94 rounds had rival honest blocks, because a block leaves only after its maker's sync. Each node now adds
its own smoothed sync time to the rank delay, which no liar can lengthen. The same subnet then makes one block a round.

## Two liars could force a skip block

Refusing stale blocks outright broke an assumption of N2: that a block which one honest node finds valid will be valid for all. In an idle
subnet, each of two liars showed three honest nodes a block that was 995 ms old. The others fetched it too late. The six would vote for
nothing worse, so no block had f + 1 votes. All 20 such rounds in two minutes were skipped, and the newest final block grew 4.9 s old.

A node now passes over a block that has gone stale and still lacks f + 1 votes two rank delays after its own, and none of those rounds is skipped.
Without the two delays, nodes with syncs of 600 ms would give up honest blocks (reasoned, not run). Without the test of age, which we tried first,
every node of a small partition made a block of its own.

One liar alone could add the second that it may backdate to the idle pace, which gave 2.5 s. The pace now also runs from the parent's date.

## Seeds

On the commit that added the skip block, 1,500 new seeds of 1,500 passed. With clock steps of minutes, dead branches and upgrades' stops added, 2,999 of 3,000
did, and a skip block ended some round in 821 of them. The failure (2101066) was the simulator's: a link kept 5.9 s of backlog after the processes at both its
ends had been restarted. Links now close with their process.

With liars at full strength, two more of 1,500 seeds paused for just over 5 s (190 and 1275, at 0a81d84). Both came from timers that outlived their cause.
In one, restarted nodes waited out a round timeout that had passed before the restart. In the other, the round-trip estimate took a dozen slow rounds to forget
a slow spell. Each is now a story, and rules N6 and T1 have a sentence for it.
