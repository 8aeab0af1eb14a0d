# Bug 173: a node that had caught up waited for two more blocks before it served

**How it showed.** The developer of [bug 148](bug-148-scans-and-large-parties.md) found it. With the larger probe cell, `however_liars_serve_a_snapshot_they_add_little_time_and_nothing_is_fetched_twice`
failed: beside `Oversized` liars a wiped node took 2.27 s to serve, where 1.62 s is allowed. The test was right, and is unchanged. It failed on all of seeds 1 to 24 too, and with the smaller cell on none.

**Cause.** The liars only set the timing. The download ended after 0.65 s, and the node had executed the newest block, 534, after 0.77 s. It then waited 1.5 s for the idle subnet's next block.

A node is repaired once a block above W is final (S8), and W is the highest round that a quorum reports, the node included (S6). Every peer had reported 532. But the signer starts only when the node has reached that round,
and it took the node's own round at that moment. Each block that had become final meanwhile had raised it, here to 534. So however far the subnet had gone past the reports, the node needed two blocks
more than it found final. That is up to 3 s on an idle subnet. The test's call makes two blocks, which were enough only if the node got the chain before the first was final.

**Fix.** The node's own report is its mark when the first peer's report comes, which is after its log has been replayed. Blocks that become final later are applied after the start, so they raise the mark and count for S8.
They say nothing of what an earlier life signed. The signer's model has always started in this order, and `VoteRules` is unchanged.

**Tests.** `blocks_that_became_final_while_a_node_caught_up_count_for_its_repair` withholds all but the reports until the subnet is well past them, and counts blocks instead of seconds.
`a_final_block_raises_the_round_of_the_start_only_if_it_was_known_before_the_reports` tests the signer alone. Both were seen to fail without the fix. With it the first case takes 0.75 s, and seeds 1 to 24 pass.

**Cost.** No message or format changes. W can be lower than it was, so a node that has caught up signs headers and votes to finalize sooner. The proof in "Old disks" needs only the reports, but the higher W was
some accidental slack if more than f nodes had forgotten at once.

A node that is quick to catch up on an idle subnet still waits for a block above W. So does one to which a liar reports the very round that it has reached when it starts. That is at most the two rounds that "Old disks" gives as the price.

**Independent attack.** A second tester found nothing. On subnets of four and seven, 208 real nodes were wiped, rewound or restarted, and then paused, cut off or slowed. No first answer was older than what had been certified before that start.
790 unscripted seeds and 80 ordeals passed. The model covers the new order, but it runs `VoteRules` and not `Signer`, so the own report rests on the two new tests and the simulator.
