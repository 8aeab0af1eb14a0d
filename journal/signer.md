# One signer that safety rests on

**Current.**

## The problem

A reviewer forked a subnet of 13 with four liars and one plain restart, and two buyers each verified a receipt for the same number.
A node kept its promises beside its other notes on each round, and dropped rounds that were 16 below its tip. That assumed that the
tip never falls. It does fall when a node on a losing branch adopts a snapshot, and the node then voted in a round that it had forgotten.
Fifteen thousand seeds had never lowered a tip.

The missing principle was not "keep promises longer". Safety depended on pruning, catch-up and recovery all being right, and each of
those changes for reasons of speed.

## The options

| Option | Result |
|---|---|
| Remember the highest tip, and sign nothing below it | Seven lines, and it stops this story. It survives a restart only by way of the peers' reports, and the next change to catch-up could open the hole again |
| Keep every round's promises until it is final | Unbounded while nothing is finalized, and it leaves headers signed twice |
| **One component with the keys and a mark that only rises** | Chosen. The mark is 41 bytes, and it goes into a sync that was there already |

The signer takes proofs as types that only a check of signatures or hashes can make. So replaying the log now checks its quorums, and a
snapshot's block goes into the log with its certificate. We had thought of a constructor for "read from our own disk", and left it out,
because any caller could have used it.

A vote is signed *after* its sync, not before. So the log holds no signatures and no blocks that were voted for, and replay no longer
sends old votes again. A node that restarts simply votes again, and the mark keeps it from contradicting itself.

## What went with it

- Handing a node its forgotten votes (R3), and the rule that let it break one of them (R4). R4 could make an honest node with a sound disk
  vote against a block that it had voted to finalize. A node still gets its own block back, in the answer that every asker gets.
- The wait of 450 ms for more peers at a start, which was there to collect those votes.
- The exception for a subnet of one.

We kept S7, though the model shows that it can go if S8 waits one height longer. It costs a bare quorum two rounds after a restart. In return
a forgetful node can break one rule at one height, and not two rules at two. (S8 does now wait a height longer, and against a later liar both are needed.)

## What it costs

A node signs no header twice, so a height that was executed but not certified before a restart may never have a certificate of its own.
A later one covers it. The block at an upgrade's stop has no later one, and the operator may have to move the stop
([operations.md](../docs/operate/upgrading.md)). Each answer to a starting node costs one signature.

## The model

`stateright` drives the shipped rules on four nodes and two chains. These are its counts, with 8 threads on a busy 32-core EPYC.

| Faults | Heights | States | |
|---|---|---|---|
| a liar, restarts, snapshots | 4 | 13,880,434 | safe |
| the same, with headers | 2 | 1,342,627 | safe |
| wipes and old disks, in turn | 3 | 3,051,913 | safe |
| the same, with headers | 1 | 81,222 | safe |
| wipes and old disks, in turn | 4 | 105,816,405 | safe |
| wipes and old disks, and then a liar | 3 | 3,126,651 | safe |

`cargo xtask model` adds the case of wipes over four heights. It goes in four parts, by how many heights the two chains share: 67,111,757 states with none, then 25,938,089, 9,784,825 and
2,981,734. Each part has been run to its end once, with the rules as they are since [bug 28](bugs/bug-28-later-liar.md). The largest took 14 minutes on a very busy machine, and over 1 GB.
A later liar has not been run over four heights.

The steps below were counted before that bug was fixed.

| Taken out | Steps to a fork |
|---|---|
| S1; S1 for snapshots, which was the bug | 8; 9 |
| S2 | 8 |
| S3's proof; its rival | 5; 10 |
| S4; the sync | 10; 11 |
| S5's proof; rising heights; W - 1 | 4; 8; 9 |
| S6's quorum; its nonce; going to W | 15; 21; 21 |
| S7; S8 | 24; 21 |

The model also showed that our fault assumption was too weak. With one node forgetful and *later* one node lying, never both at once, two
blocks are final after 17 steps. That was [bug 28](bugs/bug-28-later-liar.md), and a third step has ended it.

## Would the seeds find it now?

A new fault leads one node down a losing branch by delaying votes, and then lets it fetch a snapshot. It lowered a tip in 26 of 3,000 seeds.
With the mark allowed to fall, 3 of the first 1,000 seeds found the broken vote, and the first was seed 551.

Our first control was wrong. It let the mark fall at every finalization, and half of all seeds failed at once. That proved nothing about
this bug, so the control now acts only when a snapshot lowers the tip.
