# Bug 899: the console said "finalizing · 0 of 4 serving"

**Found by** the tester of the box office, who opened the console while all nodes were down. It said so for 6 s.

**Cause.** The page had two words, and counted its own opening as progress.

**Fix.** It says "finalizing" only after it has seen a height rise, and while a quorum says that it serves. Until then, or until the subnet counts as stalled, it says "unknown".

**Test.** "the console says that a subnet is finalizing only once it has seen that".

**Cost.** A healthy subnet is "unknown" for its first two samples.
