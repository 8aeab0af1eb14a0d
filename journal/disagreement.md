# When replicas disagree, and what may be deleted

**Current.**

## The problem

A review had five of 13 nodes execute one block differently, as in a rolling upgrade. Each side saw f + 1 rivals, so every
node took itself for the wrong one and dropped its pins. Each then saw f + 1 peers with nothing to offer, and started over,
which deleted every checkpoint. The logs had been pruned. On real processes there were 39 to 41 state files on each disk
before, and none half a second later. One flipped bit and four liars who repeated its header did the same.

The same review replaced every machine as the guide says, and cut the power. A node said `Serving` before the snapshot that
it had adopted was in a checkpoint, so with slow disks every saved call was lost.

Both came from one habit: each rule was right if at most f nodes were faulty, and deleted something on the strength of that.
Serving may depend on the fault bound. Deleting must not.

## Every path that deleted or reset

| Path | It did | It does |
|---|---|---|
| f + 1 rivals, or a rival certificate | dropped the pins, and took any snapshot, even an older one | goes back to its own certified state in memory |
| No peer has a snapshot | deleted all state files | gone: a damaged node is in the empty state already |
| A node fails its hash when read, or the read fails | deleted all state files | forgets the state in memory; the next checkpoint removes the files |
| A checkpoint cannot be opened | deleted all its files | keeps them until the next checkpoint is durable |
| A value over 1 MiB, or a commit out of order | counted as damage, on every replica at once | stops the node |
| An older snapshot is adopted | was saved over the newer checkpoint, though the log was pruned to that | no checkpoint is ever lower than the last |
| The log is pruned | before the record of the new base was synced | after |
| A snapshot is adopted | served at once | serves once it is in a checkpoint, and the log above it is synced |

The last but two was found while listing these, and not by the review.

## What to do about a disagreement

- *Keep the pins, and change nothing else.* One line, and both reproducers pass. But the start-over would remain, and a
  node would still need a peer in order to undo one bad block.
- *Exit, as CometBFT does.* A single wrong node in a bare quorum would then stop the subnet until an operator came. One wrong
  node and f liars could stop every honest process, and a stopped node serves no pins to the others.
- *A halted state that an operator clears.* It needs a rule for leaving it, and shares that were signed before a peer
  repaired itself would halt a node for nothing.
- **Execute again, and if that changes nothing, go on executing and signing.** Without n - f equal shares there is no
  certificate, so the subnet has stopped whether or not anyone decides that it should. Rule H5 stops the answers, H4 empties
  the blocks, and nothing is pruned. All that we add is the alarm. The first certificate ends it, so in the simulator
  restarting one of the five on the right rules brings the subnet back, with the other twelve untouched.

Executing again needs no peer and no disk, so it is safe for every node to do when it cannot tell who is wrong. Five nodes
that get one block wrong alike now repair themselves with no operator. A peer's later share for a height replaces its
earlier one, or a repaired node would still count as a rival.

Executing again does not help if the certified version is itself corrupt in memory. Nor did the old repair, which took from
the node's own trie every subtree whose cached hash matched. So a node that is wrong twice, and is outvoted, forgets its
memory and fetches everything.

A node that is still wrong after that executes nothing until there is a newer snapshot. At first it gave up at any
certificate that contradicted it. The test on 13 processes then failed on a busy machine: one of the five wrong nodes gave
up at a block certified before the split, so the other eight saw only four dissenters, and stopped without raising the
alarm. It now gives up only at a block finalized after its refetch began. No test forces that order of events.

## What it costs

- A node that repairs damage holds two states on disk for a while.
- A node that adopts a snapshot serves later by the time of one checkpoint. It votes as early as before.
- While a root is disputed, empty blocks pile up in memory and in the log, at the idle pace.

## What became simpler

The state worker's `damaged` flag, the `attempt` counters, the `Needy` mode, `StartOver` and the replica's own record of
whether a checkpoint was under way are gone. The worker ignores tasks between adopting a state and the replica's
acknowledgement of it, and a request for a checkpoint names a height, so it can be repeated or overtaken without harm.
