# Starting from an old disk

**Partly replaced:** handing a node back its votes is now [the signer's mark](signer.md).

Safety rests on two promises: having backed one block, do not vote to finalize another, and the reverse. A node that is
wiped, or restored from a copy, has forgotten what it promised, and its disk looks like any other. The rules and the
argument are in [docs/protocol.md](../docs/design/safety.md#old-disks). These options were reasoned about; only the last was built.

| Option | Why not |
|---|---|
| Trust a disk that is not empty | A copy from last week is not empty |
| Stay silent until the others have finalized something new | With exactly nine up they cannot, and after a power cut of the whole subnet nobody would speak |
| Wait to hear from all twelve peers | One dead peer stops every restart |
| Keep a counter in a TPM or an outside service | Small nodes have neither, and it is one more thing to be down |
| Hear from a quorum, take back our own votes, and back blocks but finalize nothing for two rounds | |

**Why two rounds.** One looks enough, since the peers report their notarized height H and the round in progress is H + 1.
But a node can see a notarization that nobody else has assembled yet, and be voting in H + 2 while every peer still
reports H. It cannot be further: its voters had all synced the notarization before.

**Whose word.** If the highest report set the horizon, a liar could keep a node from ever finalizing. If high reports were
thrown away as outliers, the one honest peer that matters could be among them. So a report counts once the node has
fetched and verified blocks that high. A liar's boast then silences only the liar.

**What is left.** A vote to finalize at H + 1 that only absent peers saw. We see no way to exclude it while nine nodes
suffice, so the node counts as faulty for that round.

**Reading is not proof of a sync.** A killed process leaves unsynced records in the page cache. The next life reads them,
and if it sent those votes a later power cut would make it forget votes that were heard. So recovered votes are logged and
synced again. For the same reason a node's own vote enters its own tally only after the sync: otherwise it could leave
inside a quorum.

**A recovered promise could stall a round.** A wiped node may get back its vote to finalize a block whose notarization
nobody else holds, while the others prefer a better-ranked block. With nine up, neither gets nine votes. Rule N5 lets the
others come over. We found this by reasoning, not by a failing run. It was not enough: a repaired liar may be
handed a promise to a block that nobody else could back. Hence rule R4; see [the simulator](simulator.md).

## What the tests show

In simulated time, with an audit that holds each node to every vote of its earlier lives: nine nodes finalize again within
4 s of starting after a power cut of all thirteen, and within 3 s when one of exactly nine is wiped, at each of 24 moments
of a round. The random schedules add rewinds, twins and liars, then leave a bare quorum and allow it 5 s.

The schedules are weak at finding forks, which need a rare split. With rule F1 removed, the first version found one only at
seed 355. We added a fault that hides each block, or all news of its votes, from a random part of the nodes; now it is
seed 91. A lowered quorum and a missing sync are caught at seed 0.

We then removed nine checks from the code, one at a time, and ran the stories. Seven removals went unnoticed, rule F2 among
them: whole subnets seldom reach the states in which those checks matter. `one_voter.rs` now puts a single node in each
state by hand, and catches all seven. The random schedules passed for seeds 0 to 19,999.

## Wipes in turn

A reader found that [wipes which follow one another inside one round](changed-tests.md#rules-r4-and-e1-read-for-an-attack) can fork
a subnet, though no more than f nodes are forgetful at once. So a node serves only once it has seen a block above H finalized.
`crates/sim/tests/sim/wipes.rs` plays it with four nodes and no liar. Without that wait, a final block gets a notarized rival.

**Seeing is not enough.** A node that has seen the finalization need not have synced it, since only a vote asks for a sync. If it
serves, and loses power before its next vote, it is forgetful again, and its operator has gone on to the next node. That forks too.
So the node asks for a sync then, and serves after it.
