# Bug 23: liars left long timers behind, and dated a call 7 s before it was signed

The last part was fixed in protocol version 10, by one fixed window for every block. [dating-blocks.md](../dating-blocks.md) has that design. It replaced rules N9 and A9,
and ended what this page lists under *Limits*. `liars_cannot_backdate_a_block_that_has_no_calls`, which was expected to fail, now passes.

**How it showed.** While one honest node was down for ten minutes, four liars voted only for skip blocks. Once it was back, the subnet took up
to 17 s to finalize. A liar's block that was dated 7 s back was accepted.

**Cause.** Every such round counted as split, so the rank delay grew to its cap of 7.6 s. Rule N4 let a block be as old as the rank delay.

**A fix that failed.** The backoff followed the slowest node's lag, and a peer's return put it back, four times at most. A node that crashed four times at its start
used up its returns, and three honest nodes of four then finalized nothing for over 60 s. Lost messages did the same with no return at all. No rule for resetting can work: a liar can
pretend whatever resets it, and the end of a fault need not show. Nor can long and short rounds take turns, since the fault may end as a long one begins.

**Fix.** Rule T4 ([bug 20](bug-20-false-distances.md) has the design), with no reset. One timer had served two waits, which are now apart.

- *The wait for a maker* is never above 500 ms or four lags of the quickest quorum. Liars cannot raise that while an honest quorum is heard. It is too short for a distant
  maker beside liars who claim to be near, but it suits f + 1 honest makers, and one of those is enough.
- *The wait for votes* follows the slowest node, but only in an uncontested round (N6). An honest quorum ends such a round by itself, so it never sits that wait out.
- While rounds fail, each node passes on the notarization that ends a round (C1). Liars could otherwise start one node's round so early that it made a rival block.

The age of a block follows no timer: it is 1 s, and as much more as f + 1 peers lag.

**Fix, for calls.** Beside one honest node that was 5 s away, four liars could still raise that age, and ran a call 4 s before it was signed. A node cannot tell such a block from one that was slow, but it can tell
when the block's calls existed, since a batch's id is their hash. So a block that is over 1.5 s old when it comes gets a first vote only if its maker had sent or acknowledged each batch of calls by that age (N9).
A maker whose disk is slow gives that notice without waiting for the disk. One whose network is slow names a batch only once its own notice has had time to arrive (A9). That goes from one honest node to another, so liars cannot spoil it. If they claim to be near, f + 1 honest nodes
really are, and draw in the rest. If they claim to be far, calls wait for the notice, and no round fails.

Two other rules were worked through, and not built. If slow makers dated their blocks ahead, liars could claim to be far to each first maker alone, and so split every round. If makers relied on a quorum's acknowledgements, a lying author could time
its batch to have expired at the voters.

**Tests.** In the simulator: `liars_cannot_leave_long_timers_behind_them`, `a_node_that_returns_at_its_fifth_try_clears_the_timers`,
`lost_messages_leave_no_long_timers_beside_a_liar_that_claims_to_be_slow`, and the three of `after_outages::` that begin with `nor_can_they`. In `false_distances::`, the tests with a node one, two and five seconds
away, and with only five near, show that bug 20 has not come back. There too, `liars_cannot_backdate_a_block_beside_a_node_that_is_five_seconds_away` fails without N9, and
`a_subnet_whose_blocks_all_come_late_answers_calls_beside_a_liar_that_hides_its_batches` fails with N9 alone. `slow_disks_do_not_make_batches_queue_for_their_notices` and
`the_blocks_of_a_maker_that_is_slow_only_to_send_are_not_refused` fail with the first form of A9 (see below).

**Cost.** With over f + 2 rounds unfinalized, each node sends each peer one more message a round. Beside liars who claim to be near, a distant maker's round is not finalized.
A block that waits 100 ms for the disk costs one more message to each peer. Where a quorum's round trip is over 1.4 s, a call may wait a round or two more, and no maker is blamed for leaving calls out.
A lost notice can cost a round. On slow simulated subnets calls wait 4 to 15% longer on average than without N9, and 57% longer on the worst. Each node remembers up to 2,048 ids for each peer. No format changes.

**Limits.** Beside one honest node that really lags, four liars can still date a block back by that node's lag if it has no new calls. Timers then fire late, and a message from another subnet
can run at a block time before it was sent. `false_distances::nor_can_they_backdate_one_that_has_no_calls` is expected to fail. Such a block, if it has no stream slices either, is the very one that its maker could have made at that date and sent slowly.
Refusing those would stop a subnet whose nodes are all that slow (B9). Nor can any rule keep a block's date within 2 s of the moment when it becomes final there: the date is fixed before the votes are cast, and the
quorum may become slower just then. For stream slices a rule is left to try. Their source's time bounds the block's, but a source whose clocks are ahead must not stop its neighbours, so the maker would have to leave those slices out.

**Independent attack.** The first found the call that ran before it was signed, and argued that no rule could prevent that and keep P7, since a near node must accept a slow block. A second reader found that this
does not follow: the node must accept slow blocks, but need not accept new calls in them. That led to N9.
The claim that an honest quorum ends an uncontested round was checked by reading, against restarts, missing batches and rule N8. It fails only where honest nodes disagree about the time, which takes half of the
nodes to lie or have wrong clocks.

A third reader ran 370 slow subnets of 4 to 13 nodes under load, with and without N9 and A9: slow disks, sudden and one-way delays, jitter, loss, skewed clocks, and liars with drawn strategies or false distances. It found two faults in A9, both mended.

- *Calls starved on slow disks.* A9 made a maker with a slow disk wait for its own acknowledgements, which go out once a round and cover a few batches of each author. Batches are sealed far more often, so they queued and expired. With syncs of 1.5 s and ten
  calls a second, the longest wait grew from 9 s to 53 s, and with slower disks clients gave up. The maker now announces the block's batches while it syncs, and that wait is 12 s.
- *A maker that was slow only to send* took half of its round trip for the way out, and lost eight blocks of nine. All of the round trip now counts.

With those mended, none of the 197 subnets that were run again stalled. Where 30% of messages are lost and the rest take seconds, clients gave up with or without N9, but more of them with it (214 for 78 in the worst case).
That reader also checked the argument under *Limits*. It holds, and most plainly at the lagging node: all its peers look slow to it, so B9 makes it accept old blocks, and its vote and the liars' are the f + 1 that the rest must join (N5).
It does not cover blocks with stream slices, as the page says.

A later reader attacked the notice that goes out while a block waits for the disk. In 14 bare quorums with mixed syncs of up to 2.2 s, delays of up to 750 ms and a power cut, the longest wait of a call was 3 to 59 s.
Three of the slowest were run for 400 s before and after the cut. Their longest waits were 29 to 74 s, and exactly the same when N9 refused nothing and no block waited for its notice, so the rule is not their cause.
