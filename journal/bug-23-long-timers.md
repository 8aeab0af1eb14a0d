# Bug 23: liars left long timers behind, and dated a call 7 s before it was signed (partly open)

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

**Tests.** In the simulator: `liars_cannot_leave_long_timers_behind_them`, `a_node_that_returns_at_its_fifth_try_clears_the_timers`,
`lost_messages_leave_no_long_timers_beside_a_liar_that_claims_to_be_slow`, and the three of `after_outages::` that begin with `nor_can_they`. In `false_distances::`, the tests with a node one, two and five seconds
away, and with only five near, show that bug 20 has not come back.

**Cost.** With over f + 2 rounds unfinalized, each node sends each peer one more message a round. Beside liars who claim to be near, a distant maker's round is not finalized.

**Limits.** With one honest node that really lags, four liars can raise the age of a block by that node's lag, and no further. That node cannot tell a backdated block from one that
took so long to reach it, and its vote with theirs draws in the rest (N5). It must not refuse such blocks, or a subnet whose nodes are all that slow would stop. By keeping silent the same liars
can make every block that old before it is final.

**Independent attack.** That limit breaks P14, so it has a test that is expected to fail: in `false_distances::liars_cannot_backdate_a_block_beside_a_node_that_is_five_seconds_away`, a call runs 4 s before it was signed.
No rule can prevent it and keep P7. Each near node sees eight quick nodes and five that are 5 s away, one of which sends a block that is 4 s old. It sees the same if four of the quick ones are the liars, and the slow ones
are honest and close together. Those five then see a quick quorum, with the liars, and must refuse old blocks, or liars could backdate on any healthy subnet. So only their own blocks can win, and the near node must accept them.
The claim that an honest quorum ends an uncontested round was checked by reading, against restarts, missing batches and rule N8. It fails only where honest nodes disagree about the time, which takes half of the
nodes to lie or have wrong clocks.
