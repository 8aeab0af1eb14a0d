# Bug 837: after a restore, a bridge got no call through, and then named another's order

**Found by** the tester of moves and bridges.

**How it showed.** A bridge that ran on through a restore answered 504 to every call. After a restart it answered Bob's repeated request with 200 and order 2, which was now Di's.

**Cause.** The first was [bug 838](bug-838-no-call-after-a-restore.md), in the bridge's client. For the second, a stored answer was given without asking whether its block was still on the chain.

**Fix.** Before it gives a stored verdict, the bridge reads the subnet's time gaps, from a state that is no older than the verdict but may be lower. If the verdict's block is dated within one, the answer is 502.
It goes by the verdict's time, not its certificate's, which may be of a later block that alone was lost. A lost height no longer becomes the floor of later reads.
A restarted bridge also fills the nonces below a call that was left open, and did so all at once. It now has at most 4,096 such calls under way.

**Test.** `after_a_restore_the_bridge_calls_again_and_gives_only_the_answers_that_the_backup_has`.

**Cost, and what else was considered.** One read for each repeat. Running the request again under its key would repeat whatever it had done on other subnets or through an outbox.
Refusing every stored verdict while the subnet cannot be read would break repeats in each ordinary outage. So after 5 s the verdict is given, unless an earlier read has shown it to be lost.
A bridge that has not reached its subnet since the restore can therefore still give one.

**A test that demanded the bug.** `the_bridge_reads_no_state_below_an_answer_that_it_repeats_from_an_earlier_run` rewound a lone node's disk to get a low state, and then expected 200 for a call that this had lost.
It now stores an answer of the node's own chain with a far higher height. The read must get 503, where before it could also pass once the chain had grown.

**A wrong guess.** The fix at first failed its own test. A lone node is restored in 0.2 s, and a chain recorded only gaps of 2 s or more. It now records one whenever a maker has started anew.
