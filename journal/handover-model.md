# The signer's model across a handover

**Current.**

## The problem

To change its members or its release, a subnet must end one *epoch* and begin the next. Heights above the end are then used twice, by two committees that share most of their keys.
We modelled that before building it, in `crates/signer/tests/signer/handover.rs`. [What was then built](handover.md) has the same rules.

The design that was checked:

1. A maker marks its block B *last*. Rounds go on above it, and a finalization of any descendant leads to votes to confirm B. The signer confirms no such descendant.
2. The old members certify B, under rule S9.
3. With that certificate, a node starts a new signer at B + 1, and never signs for the old epoch again.
4. Every epoch begins with rules S6 to S8, unchanged, so that the signer needs no new rule for old disks.

## What the model found

**The signer does need one more rule.** Rule S8 repairs a node by a final block *above* the round of its start, which leaves any rival of that round behind for good ([bug 28](bugs/bug-28-later-liar.md)).
No block of the old epoch is ever final above B, so a node that lost its disk in B's round is repaired by a block of the new epoch. That moves no mark in the old one:

1. A votes to finalize B, loses its disk, and votes for a rival X. So does one other node.
2. B is confirmed and certified. A, C and the newcomer go on in the new epoch, which repairs A.
3. C begins to lie, and completes X's notarization. With the two nodes that are still in the old epoch, it has a child of X confirmed.

One of those two has signed B's header. So the mend is `signer.last-header`: *cast no vote in an epoch once its last header is on your disk,* where the design stopped only at the certificate.
At today's upgrade stop, rule F3 does this in consensus. For a handover it is a rule of safety, and belongs in the signer.

**A replaced member counts among the old epoch's f until every other member has left that epoch.** If it stops counting at the certificate, it and one new liar make a quorum with a node that is
behind, which then confirms a rival of B. So an operator should see every node in the new epoch before relying on the replacement.

**After that, only the old epoch's certificate can be believed, and not its quorums.** We had not foreseen this, and the search over two heights does not show it. Over three, a lying leaver gets one honest node
to confirm a rival of B. Once all have left, a new liar adds the third vote. Nobody is there to be misled, but a node that was rewound into the old epoch could be, in a larger subnet.
So keeping the epoch outside the data folder is part of the handover's safety. The model now counts the old epoch's quorums only while a node that does not lie is in it, and the first form is a control.

## Counts

The model has five nodes and the shipped `VoteRules`. Disks are lost any number of times, also back into the old epoch, and then a node may lie.

| Two chains in | Taken out | States | Steps to a fork |
|---|---|---|---|
| the old epoch, over two heights | nothing | 3,869,574 | none |
| the old epoch, over three, with B at the first | nothing | 200,260,020 | none |
| the new epoch, over three | nothing | 419,007 | none |
| the old | the epoch in a vote | | 13 |
| the old | the refusal to confirm after B | | 13 |
| the old | `signer.last-header` | | 25 |
| the old | the certificate, for a notarization of B | | 13 |
| the old | the leaver's place among the f | | 10 |
| the new | S6 to S8 on entering | | 16 |

The second row takes about ten minutes, and only `cargo xtask model` runs it. The others take 26 s in all, on eight threads of a busy EPYC.
With every history of a one-chain old epoch before the third row, the search did not end in 70 s. So that row begins with B certified by all four.

## What it does not cover

- Two chains in both epochs at once, a second handover, and more than one replaced seat. One leaver and one rewound node make no quorum, but four leavers of 13 with four new liars and a rewound node would.
- Two roots for B, which is [bug 212](bugs/bug-212-second-header-at-a-stop.md), and progress.
- How the signer knows that a block descends from B. Today it sees only the hash of a parent, or of a block to confirm. It must be shown the blocks, or that rule would rest on its caller.

## For whoever builds it

By reading, a skip block cannot always take its parent's epoch. The new epoch's first round has B for a parent, so its skip block would be the old epoch's, which no signer of the new may vote for.
B should name the next epoch, and a skip block on B should say which of the two builds it. `fill_gaps` needs that too.
