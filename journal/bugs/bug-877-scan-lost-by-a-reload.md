# Bug 877: a reloaded gate used up a ticket and showed nothing

**Found by** the tester of the box office. A gate lost its signal at "Wait" and was reloaded. The next scan sent the stored call first, unseen, and the first buyer was then turned away as "Already used".

**Cause.** The gate's page never resumed its stored calls.

**Fix.** `Session.resume` gives each stored call with its answer, and the gate shows those as scans ([bug 875](bug-875-unchecked-scan.md)) before it takes a new one.

**Test.** "a scan that a reload interrupted shows its verdict".

**Cost.** None.
