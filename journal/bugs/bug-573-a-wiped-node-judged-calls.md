# Bug 573: during a switch of release, a wiped node refused good calls for good

**How it showed.** In an outside check, a wiped node that had a release staged told two good calls `UnknownCell`, which is a lasting rejection. No certified answer was wrong. No release had this bug.

**Cause.** [To shorten the pause](../handover-pause.md), a node takes calls for 2 s after its version has ended, though it does not serve. One that was behind did so too, and judged them by its empty state.

**Fix.** The 2 s count from when the node last served.

**Test.** `a_wiped_node_that_learns_of_a_new_version_does_not_judge_calls_by_its_empty_state` uses real processes, since the simulator cannot stage a release. It fails without the fix.
