# Bug 29: a subnet that needed a returning node finalized nothing until its download ended

**How it showed.** f nodes came back after 70 s, just as f others crashed. With 125 MB to fetch, nothing was finalized for 11.8 s in the
simulator, and with 248 MB for 25 s on real processes. The stall grew with the bytes missed.

**Cause.** Consensus moved to a snapshot's block only when the whole state was in, and the peers had forgotten the blocks before it.

**Fix.** Rule J10. Once a download has taken half a second, the node fetches the snapshot's block, checks it against the certificate, logs
both, and lets consensus go on from there. Its disk is then as it is after a power cut between a snapshot and its checkpoint, which
rules J1 and J2 already provide for.

**Safety.** A node with an old or empty disk must catch up before it votes or answers. What a vote depends on is the chain, and what
the node may have signed before. It has caught up with the first by a certificate, and rules S6 and S7 see to the second. Neither looks
at the state, and they are unchanged. A node whose peers still had the old blocks has always voted during its download. It signs no header,
answers nobody, and counts as forgetful until it has the state on its disk (H5).

**What is left.** The subnet finalizes empty blocks, but answers no call until the download ends, since a certificate needs n - f
nodes to have the state. On four real processes with 124 MB rewritten, blocks were finalized again after 1.8 s, and calls answered after 11.8 s.
Sources do not send faster meanwhile, which would shorten that but not end it; it was not tried.
`leases::a_subnet_that_needs_a_returning_node_answers_within_5_s` is expected to fail.

**Test.** `outside::a_node_that_missed_125_mb_makes_up_the_quorum_within_5_s`, in the simulator.

**Cost.** One more question and one more record of the log for each long download.
