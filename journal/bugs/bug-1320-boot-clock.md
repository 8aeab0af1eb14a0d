# Bug 1320: clocks that had been set right still dated blocks an hour ahead

**Who found it.** The tester of the fixes for bugs 703, 704 and 709, on real nodes. No release had it.

**How it showed.** Seven machines booted in turn with fast clocks, and each group was set right before the next booted. The first blocks were dated an hour ahead.

**Cause.** The median that stands in for missing peers began as the node's own clock, and stopped following that once any peer was heard. So the boot clock kept its votes after it was set right.

**Fix (rule `time.clocks`).** The median stands in, and needs no new proof, only once a quorum's real readings have given it. See [the rule](../only-what-was-agreed-lasts.md).

**Test.** `a_clock_that_was_set_right_before_a_quorum_was_heard_leaves_no_vote_behind`, in the consensus crate.

**Cost.** None known.
