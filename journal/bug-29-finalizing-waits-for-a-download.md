# Bug 29: a subnet that needed a returning node finalized nothing until its download ended

**How it showed.** f nodes came back after 70 s, just as f others crashed. With 125 MB to fetch, nothing was finalized for 11.8 s in the
simulator, and with 248 MB for 25 s on real processes. The stall grew with the bytes missed.

**Cause.** Consensus moved to a snapshot's block only when the whole state was in, and the peers had forgotten the blocks before it.

**Fix.** Rule J10. Once a download has taken half a second, the node fetches the snapshot's block, checks it against the certificate, logs
both, and lets consensus go on from there. Its disk is then as it is after a power cut between a snapshot and its checkpoint, which
rules J1 and J2 already provide for.

**Safety.** A node with an old or empty disk must catch up before it votes or answers, and that wins over this bug.

- *An empty or damaged disk.* The node can tell that it has no state. It follows the chain, but makes no block and casts no vote until it has adopted a
  snapshot, or has executed up to the certified height that it lacked. A restart does not change that, since the log names that height. So a subnet that needs
  such a node still finalizes nothing until its download ends. In a subnet's first minute, while its peers have every block, a wiped node is like a new one, and
  votes once it has the chain, as it always did.
- *An old disk,* which includes one with a log but no checkpoint yet. The node cannot tell that from having been down, so it votes once it has caught up with the chain, before it has the newest state. A vote depends on the
  chain, and on what the node may have signed before. It has the first by a certificate, and rules S6 and S7 see to the second. Neither looks at the state, and they are
  unchanged. A node whose peers still had the old blocks has always voted during its download.
- *Saved calls.* Such a vote is like any other: the block and all its batches are synced first (D1), so a block is on as many honest disks as before. No call is
  saved without n - f shares of a header, and the node signs none until it has the state. Going ahead prunes nothing, since the log is pruned only below a durable
  checkpoint. The node answers nobody, and counts as forgetful, until that is of the new state (H5).

**What is left.** The subnet finalizes empty blocks, but answers no call until the download ends, since a certificate needs n - f
nodes to have the state. On four real processes with 124 MB rewritten, blocks were finalized again after 1.8 s, and calls answered after 11.8 s.
A small state can be enough: after a power cut of real processes on a busy machine, the node that was needed switched snapshots twice and took 4.5 s for 24 MB, so no call was answered for over 5 s.
Sources do not send faster meanwhile, which would shorten that but not end it; it was not tried.
`leases::a_subnet_that_needs_a_returning_node_answers_within_5_s` is expected to fail.

**Test.** `outside::a_node_that_missed_125_mb_makes_up_the_quorum_within_5_s`, in the simulator. For the nodes that must not vote,
`leases::a_wiped_node_casts_no_vote_until_it_has_a_state` and `cold_states::a_node_that_has_found_rot_casts_no_vote_until_it_is_mended`.

**Cost.** One more question and one more record of the log for each long download.

**Independent attack.** The first fix let a wiped node vote as soon as it had the chain, which it had not done before. A damaged one had always voted. Both now wait, as above.
