# Bug 1723: one repeat before a restored subnet served made the bridge refuse every call

**Found by** the tester of the clients' fixes.

**How it showed.** New calls got 503, "at height 27, but you have seen 503", until another restart.

**Cause.** A check for a restore that timed out counted as "not lost", so the kept verdict's height became the floor of all reads.

**Fix.** The check has a third result, "cannot tell". The newest such header is kept aside, and checked before the subnet's next read. If it is lost, that read waits for its time in place of its height,
which also covers older verdicts that were repeated meanwhile and that the backup has.

**Test.** `a_lost_answer_that_is_repeated_while_its_subnet_is_down_holds_up_nothing`. **Cost.** One or two more requests before that read.
