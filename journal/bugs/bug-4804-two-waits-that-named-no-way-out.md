# Bugs 4804 and 4805: two waits that named no way out

**Found** by a tester of version 20's restores.

**4804.** All data folders went back to copies from before a renewal, and the key folders stayed. Every node was `behind` for good, and its only warning named `tess realign`, which could not reach it. A skip needs over f nodes that are marked as restored.
The nodes now log that, and the manual has the step. We did not let copies skip by themselves: the newer folders may still exist, and a skip gives their blocks up.
The test is `members_that_cannot_skip_for_want_of_a_restore_say_so`.

**4805.** The manual said that another change calls off an activation that cannot begin. `tess govern propose members` refuses then, and said to wait for an epoch that never comes. It and the manual now name `cancel-change`.
We kept the refusal, since a roster that starts from the present members would put a leaver back if the handover began meanwhile. Only words changed, so it has no test.

**Cost.** None.
