# Bug 4221: a batch of erasures stopped a bridge's keyed calls

**Found by** a tester. With 100,000 persons, 3,000 erasures at once stopped keyed calls and sealed posts for good.

**Cause.** Each erasure read the whole keyring, in the queue of threads that those need too. One that timed out stayed in that queue, and its repeat joined it.

**Fix.** Erasures wait in a line of their own, where a repeat shares its first's place. One thread takes 128 at a time, with one reading of the keyring. The index is now read after that, so a key that is made during the reading is destroyed too.

**Rejected.** Trusting the index in place of the reading: merged folders and older keys are not in it.

**Test.** `a_crowd_of_erasures_is_answered_each_for_itself_and_a_repeat_shares_its_first`.

**Cost.** Erasures of different persons no longer sync side by side.
