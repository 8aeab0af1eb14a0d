# Bug 28: a node that begins to lie after a wiped one was repaired could have a second block finalized

**How it showed.** Of four nodes, A and D vote to finalize block B. D is cut off, and A loses its disk. A, C and E finalize a rival, which repairs A. Later C begins to lie, and
sends D its vote to finalize B. With A's old vote and its own, D has a quorum. Never was more than one node faulty.

There is a mirror image. B is finalized with C's vote and repairs A, which has meanwhile voted for the rival with E. C then completes the rival's notarization, and builds on it
with D and E, who have not seen B's finalization.

## The cause: one quorum cannot be enough

Take any rule by which A decides, from its disk and its peers' answers, what to vote for. Let the round have had two blocks, B1 and B2. C and E have each voted for both, have
seen no quorum, and have not voted to finalize. D is silent, and A starts from a disk that shows no vote in this round. Three histories look exactly so to A, C and E:

0. A was only stopped before the round, and its disk is current. D has crashed.
1. A and D saw B1 notarized, and voted to finalize it. A's disk was then rewound, and D is cut off.
2. The same with B2.

History 0 has one fault, so A, C and E must go on and finalize some block at that height. They do the same in the other two. That block is not B1, or not B2; say it is not B1. In
history 1, A is then repaired, as far as anyone can ever tell. C may now turn, and its vote with the two old ones is a finalization of B1. D cannot refuse that, since it is
just what D would see if E had crashed and C's honest vote had been delayed. So progress with n - f nodes, rewound disks, a later liar, and finality from one quorum of votes to finalize
cannot all be had.

## The fix

1. **A third step (S10, F2).** A quorum of votes to finalize is no longer final. A node that sees one votes to *confirm* the block, and a quorum of those is final.
2. A node does not confirm a block whose rival it knows to be notarized (F2), nor a finalization from below the round W of its start (S10), where it may have forgotten the rival.
   So the vote needs no sync.
3. **A repair needs a final block above W (S8),** where one at W used to do. This ends the mirror image. The other way was to make a confirmation a promise, which costs every call a sync.

### Why it is safe

Call a height *bad* once it has both a finalization and a notarized rival. The two quorums share f + 1 nodes, each of which is a liar or started forgetfully with that height as its W.
They cannot all be faulty at once, so one was repaired first. Hence: **(*) before a height turns bad, a higher block is final.**

Let X be the first final block that conflicts with another, and M the highest final block before it. Each honest vote to confirm X rests on a finalization on X's chain, at some height k.

- X's chain was never notarized at the height of a finalization behind M. That height would be bad, and by (*) M would not be the highest. So k is lower, and is itself bad.
- By (*), a block above k on M's chain was final before k turned bad. So M's chain was notarized at k first, and X's finalization came after that block was final.
- Let Z be the first final block that conflicts with X. X's chain passes a finalization of M's chain only after a higher block is final, so a quorum's marks are always past
  it by the time that it could be voted on. So k is below the finalization behind Z, for which a quorum had voted by then.
- Each honest one of those voters holds a rival at k, or has restarted with W above k. None confirms X, and the rest are no quorum.

### What else was considered

- *A wiped node abstains in round W.* That does not help with rewinds, and the round never ends while f others are down.
- *Old votes to finalize expire.* That makes safety rest on clocks, and finalizes nothing on a network that is slower than the expiry.
- *The certificate as the third step.* It needs no new message, but a node would execute and log a block that is not final. The bug would only be renamed.
- *A finalization of a descendant as the third step.* It needs no new message either, but costs every call a whole round.
- *No third step if all n vote to finalize.* That is sound, since such a height cannot turn bad. It would save the delay while no node is down, for a second kind of proof. It was [built later](../unanimity.md).

## Tests

In the signer's model, `a_later_liar_cannot_use_what_a_repaired_node_signed` visits every state of three heights, with wipes, rewinds and a later liar.
`that_takes_confirmations_and_rule_f2_and_a_repair_above_the_round_of_the_start` finds a fork when any one of the three is taken out. [signer.md](../signer.md#the-model) has the counts.
The model has four nodes, so several liars who turn one after another are covered only by the argument, and by one story with seven.

In the simulator, `wipes::a_later_liar_cannot_mislead_a_node_that_was_cut_off` and `nor_with_the_help_of_a_node_that_has_yet_to_see_the_rival_finalized` play the story. They used to
assert that the node *was* misled, and that no certificate followed. Stories in which liars hand out the last vote of a final block (`fork`, `lost_batches`, `unheld_batch`) now
hand out the last vote to confirm. The story of a power cut in `wipes.rs` plays one more round, for S8.

Four tests of `crates/consensus` limit waits or frames. They keep their limits for the first two steps, and hold the third to one message. Its control for rule S3 no longer finds a fork, since F2 hides that,
and looks for a finalization with a notarized rival instead. In the model, the controls for S7 and S8 now use a later liar. Going to W at a start (S6) has become slack, so its control
runs with the earlier S8.

## Cost

- Every call waits one more message delay, 15 ms at a 30 ms round trip. Rounds do not wait for it.
- Each node signs and sends one more vote in each round, and checks one more quorum.
- With the extra delay, one attack of `adaptive::` took the 99th percentile of waits to 1.03 s, where 1 s is allowed. Its slowest calls met rounds that were split by nodes which
  made a rival while they fetched the winner's batches. Such a node now waits one more rank delay (M2). Over eight seeds the figure fell from 800-1,030 ms to 780-830 ms.
- It also brought out two older weaknesses. After a run of failed rounds every node lacked room and asked to be passed over, which split more rounds: one test of `false_distances::`
  paused for 71 s. That no longer counts as lagging (M2). And a node that was slowed for a checkpoint could hold certificates back for over 5 s, so it is now slowed less (H6), which lengthens the worst replay.
- Certificates are older when they come, so more slow subnets serve old states ([bug 94](bug-94-old-states-on-slow-subnets.md)).
- With the other fixes of protocol version 7, a sale's holds wait 403 ms where they waited 269 ([the runs](../promise-check.md#drills-and-cost)). This fix's part of that was not measured.
- A restarted node serves one round later, which is up to 1.5 s on an idle subnet.
- Votes have a new step, so this needs a new protocol version.
- Against a later liar, safety rests on F2, which is in consensus and not in the signer.

A liar still counts until its keys are replaced, since a key that was once taken can sign for ever.

**Independent attack.** The argument was read for any f, and no gap was found. It needs liars to add up, as the line above says. In `crates/consensus`, `confirming::` plays two later liars
among seven nodes, with and without a restart of the node whose vote they lack. It also cuts the power of all nodes at 26 moments after a round ends, and loses every confirmation for up to 70 rounds, each
time with a bare quorum left. Nothing forked or stalled. But liars could use the new step to delay finality: [bug 86](bug-86-confirmation-kept-to-one-node.md).
