# Bug 739: `tess up` wedged a network that was stopped at a handover

**How it showed.** The tester of the operator's tools pressed Ctrl-C as the network switched by an order. After the new `tess up`, nothing was ever finalized.

**Cause.** The upgrade ignored the handover, and certified a block of the old epoch above its last.

**Fix.** [The nodes now upgrade as any others do](../local-upgrades.md), and that code is deleted. Folders that were handed over are left to the nodes. If too few were, the older program runs with this one staged, and finishes the handover.

**Test.** `old_data::local::folders_that_were_handed_over_are_left_to_the_version_that_they_were_handed_to`. The tester's case names version 13 as the new one. A copy with both numbers raised, which counts a refusal as a failure, passed three times.

**Cost.** That of the new design.
