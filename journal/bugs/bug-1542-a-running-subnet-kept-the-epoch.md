# Bug 1542: after a restore from an earlier epoch, no call crossed subnets

**How it showed.** The tester of upgrades followed the manual, and moved an epoch's proof away on every node, while the other subnet ran.

**Cause.** A running node keeps the proof in memory. The manual did not say to stop it.

**Fix.** The manual now has every node of the network stopped for that step. Nodes are right never to forget an epoch while they run, so no code changed.

**Test.** None in the project. The tester's case follows the old steps, and so still fails. Its control follows the new ones.

**Cost.** That rare step stops the whole network for a moment.
