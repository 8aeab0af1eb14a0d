# Bug 157: one liar made `tess status` say that an upgrade's stop was reached

**How it showed.** A tester of the operator's tools found it, with a proxy before one node. That node listed `tess_stopped_for_upgrade` nine times, and `tess status` said that 9 of 13 had stopped while none had.
An operator who then followed the manual started every refusing node on an empty folder, and lost all of the subnet's data, in three runs of four.

**Cause.** `tess status` counted samples, and not nodes. The same went for versions and for disputed roots.

**Fix.** It takes one value from each node. So if it says n - f, at least f + 1 honest nodes hold the state. The manual also no longer has more than f folders emptied, or any deleted before the subnet serves.

**Test.** `a_node_that_lists_a_metric_many_times_is_counted_once` fails without the fix.

**Cost.** None.

**Independent attack.** A second tester reran the first case on four nodes. The liar counted once, no folder was refused, and nothing was lost.
