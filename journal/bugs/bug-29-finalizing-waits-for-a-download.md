# Bug 29: a subnet that needed a returning node finalized nothing until its download ended

**How it showed.** f nodes came back after 70 s, just as f others crashed. With 125 MB to fetch, nothing was finalized for 11.8 s in the
simulator, and with 248 MB for 25 s on real processes. The stall grew with the bytes missed.

**Cause.** Consensus moved to a snapshot's block only when the whole state was in, and the peers had forgotten the blocks before it.

**Fix.** Rule J10. Once a download has taken half a second, the node fetches the snapshot's block, checks it against the certificate, logs
both, and lets consensus go on from there. Its disk is then as it is after a power cut between a snapshot and its checkpoint, which
rules J1 and J2 already provide for.

**Calls are answered sooner too (rule J12).** A certificate needs n - f nodes to have the state, so no call is answered until the download ends. Sources send each peer only 6 MB a second, to leave room for calls.
While no call can be answered that is pointless, so a node that has waited half a second for a certificate sends twenty times as fast, and says so. The returning node then lifts its own limits.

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

**What is left, and why it cannot be fixed.** No call is answered until the needed node has what it missed, which takes as long as its link and its processor need. For a node that was wiped nothing is finalized until then either.
Two promises conflict here. P7 wants an answer within 5 s of over two thirds being connected, and a node with an old or empty disk must catch up before it votes or answers.

1. Let f nodes miss B bytes of writes that cannot be compressed, and return just as f others crash. Only the quotas bound B, and they allow many gigabytes.
2. A block is final only with the votes of n - f nodes, and those are now all that are up. Any fewer would let f liars finalize two blocks at one height. So an answer needs the returning nodes.
3. To catch up, each must receive B bytes, whether as state or as calls. On a link of r bytes a second that takes B / r, which is over 5 s for any B over 5r: 625 MB at 1 Gbit/s.

So every design breaks one of the two, and this one keeps the promise of safety. There are two ways to keep P7 instead, and each gives up more than it gains:

- *Certify with f + 1 shares.* One of them is honest, so that is safe against liars alone. But one node that miscomputes could then join f liars in certifying a wrong root, where today it takes n - f nodes to agree.
  A wiped node would still have to vote without a state.
- *Let the returning node sign while it fetches only the keys that each block touches.* It would then vouch for states that it does not have, and answer for them through its share, which is what the other promise forbids.

`leases::a_subnet_that_needs_a_returning_node_answers_within_5_s` is expected to fail. Its links take 19 s to carry what the node has missed.

**Test.** `outside::a_node_that_missed_125_mb_makes_up_the_quorum_within_5_s`, in the simulator, and for J12 `leases::so_it_does_if_the_links_can_carry_what_that_node_has_missed`. For the nodes that must not vote,
`leases::a_wiped_node_casts_no_vote_until_it_has_a_state` and `cold_states::a_node_that_has_found_rot_casts_no_vote_until_it_is_mended`.

On real processes, power cuts after which the subnet needs a node that has missed 24 MB now keep to 5 s. Returns with 248 MB to fetch among four nodes, and 124 MB among thirteen, have been run only on a machine with
two to four times as many busy threads as cores, and still miss it there: 17 and 10 s, and 14 and 6 s. In two like runs, the thread that checks the pieces worked for 2.0 and 2.5 s, and waited 8.8 and 5.8 s for a core.
About half a second of that work replayed the node's own old log, which the snapshot then replaced. Not doing so would save that much, but J3 lets no download delay execution, for fear of liars.

**Cost.** One more question and one more record of the log for each long download. There is a new message, `Stalled`. While a subnet is stalled, each liar can have an honest node send it 120 MB a second.

**Independent attack.** The first fix let a wiped node vote as soon as it had the chain, which it had not done before. A damaged one had always voted. Both now wait, as above.

Four liars of thirteen later drew pieces from every node as fast as they could, through a stall of 3 s and after it, on links of 200 and 1,000 Mbit/s. Calls took no longer than without that. The simulator does not charge the state's thread for a piece.
The argument above holds if to catch up is to hold the state. It does not excuse a return that the link could carry in 5 s, and on real processes the two larger cases have yet to keep to that.

**On a quiet machine,** with all of these fixes, the two first cases (four nodes with 248 MB, and thirteen with 124 MB) kept P7 in one run each. On a busy one they miss it.
