# Bug 837: after a restore, a bridge got no call through, and then named another's order

**Found by** the tester of moves and bridges.

**How it showed.** A bridge that ran on through a restore answered 504 to every call. After a restart it answered Bob's repeated request with 200 and order 2, which was now Di's.

**Cause.** The first was [bug 838](bug-838-no-call-after-a-restore.md), in the bridge's client. For the second, a stored answer was given without asking whether its block was still on the chain.

**Fix.** Before it gives a stored verdict, the bridge reads the subnet's time gaps, from a state that is no older than the verdict but may be lower. If the verdict's block is dated within one, the answer is 502.
It goes by the verdict's time, not its certificate's, which may be of a later block that alone was lost. A lost height no longer becomes the floor of later reads.
A restarted bridge also fills the nonces below a call that was left open, and did so all at once. It now has at most 4,096 such calls under way.

**Test.** `after_a_restore_the_bridge_calls_again_and_gives_only_the_answers_that_the_backup_has`.

**Cost, and what else was considered.** One read for each repeat. Running the request again under its key would repeat whatever it had done on other subnets or through an outbox.

**A test that demanded the bug.** `the_bridge_reads_no_state_below_an_answer_that_it_repeats_from_an_earlier_run` rewound a lone node's disk to get a low state, and then expected 200 for a call that this had lost.
It now stores an answer of the node's own chain with a far higher height. The read must get 503, where before it could also pass once the chain had grown.

**A wrong guess.** The fix at first failed its own test. A lone node is restored in 0.2 s, and a chain recorded only gaps of 2 s or more. It now records one whenever a maker has started anew.

## While the subnet cannot be read

At first the verdict was given after 5 s without proof, so that repeats would work in an ordinary outage. But a restore begins with just such an outage, and a server that got 200 never asks again.

Such a repeat now gets 504 after `--timeout`, which tells its sender to repeat. Remembering earlier checks would not do, since the restore may have come after them. This removed the cache of time gaps, and the unchecked headers of [bug 1723](bug-1723-an-early-repeat-shut-a-bridge.md).

**Test.** `a_lost_verdict_is_not_repeated_before_the_restored_subnet_can_be_read`. Two tests demanded 200 while the only node was dead, one of them for a lost verdict: the one above and that of bug 1723. They now demand 504, and the true answer once the node is back.

**Cost.** No kept verdict is given while its subnet is down, or too slow to serve a fresh read.
