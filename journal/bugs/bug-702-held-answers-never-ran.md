# Bug 702: answers that a group had held never ran

**Who found it.** The tester of the core.

**How it showed.** After the calls of [bug 701](bug-701-restart-after-a-wide-turn.md), and with no fault, some 400 calls stayed in flight though the quota had been raised.

**Cause and fix.** Those of bug 701: the rows were held, and the index that would have released them was dropped. An upgrade loads that index from the state, so answers that are stuck now run.

**Test.** `answers_that_are_held_in_a_wide_turn_run_once_the_quota_is_raised`.

**Cost.** None.
