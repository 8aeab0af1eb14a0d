# Bug 23: liars left long timers behind, and dated a call 7 s before it was signed

**How it showed.** While one honest node was down for ten minutes, four liars voted only for skip blocks. Once it was back, the subnet took up
to 17 s to finalize. A liar's block that was dated 7 s back was accepted.

**Cause.** Every such round counted as split, so the rank delay grew to its cap of 7.6 s. Rule N4 let a block be as old as the rank delay.

**Fix.** Rule T4 ([bug 20](bug-20-false-distances.md) has the design). The backoff never gives more than the slowest node's lag calls for, or 500 ms.
Liars can claim to be that node, so a peer's return puts the backoff back. The age of a block follows no timer: it is 1 s, and as much more
as f + 1 peers lag.

**Tests.** In the simulator: `liars_cannot_leave_long_timers_behind_them` (now 1.2 s), `nor_can_they_use_those_to_backdate_a_block`, and the new
`nor_can_they_by_claiming_to_be_slow`, which guards what the new rule adds and passes on the old one too.

**Cost.** None beyond bug 20's.

**Limits.** With one honest node that really lags, four liars can raise the age of a block by that node's lag. An honest node that returns for
the fifth time since the last finalization no longer puts the backoff back. Nor does anything if rounds failed for lost messages, with every
node heard, while liars claimed to be slow. The next finalization can then wait for a long rank delay at each liar's turn.

**Independent attack.** The second of those limits is a real breach of P7, and is **open**. Of four nodes, one crashes four times just after it starts, while a liar claims to be slow and keeps blocks from
being finalized. When that node stays up, three honest nodes finalize nothing for over 60 s. `a_node_that_returns_at_its_fifth_try_clears_the_timers` is expected to fail. Three fixes were
considered and none built. Refilling the allowance by time or by rounds, or not counting a false start, lets liars clear the backoff for ever beside a distant honest node, which is bug 20. Not backing off while the
quickest quorum is slow passes this test, but two liars get round it by claiming different lags.

`nor_can_they_backdate_one_by_claiming_to_be_slow` tries the backdated block after the liars have claimed for 20 s to be slow, and it gains them nothing.
