# Bug 1321: a pause of 7 s gave block time to a fast minority

**Who found it.** The tester of the fixes for bugs 703, 704 and 709, on real nodes. No release had it.

**How it showed.** Three clocks of seven were an hour fast, and two other nodes were paused for 7 s. Block time moved an hour ahead for good.

**Cause.** Every reading lapsed after 4 s. We had wrongly held that bug 703 demanded this, and had replaced the two tests that guarded against it.

**Fix (rule `time.clocks`).** A silent peer that agreed with the majority still votes against a time that is too far ahead for drift. See [the rule](only-what-was-agreed-lasts.md).

**Test.** `silence_does_not_give_the_time_to_a_fast_minority`, in the consensus crate, and the simulator's two tests, which are back.

**Cost.** That page lists the costs, and what is left.
