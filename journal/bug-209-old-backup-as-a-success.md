# Bug 209: `tess backup` from a cut-off node reported success for a state of any age

**How it showed.** A tester of the operator's tools found it, on real processes. A backup from a node that was cut off exited with 0, and held a state that was 50 s old, where 5 s are promised. A scheduled refresh would have done so for ever.

**Cause.** It took the node's newest offer, whatever the node's phase.

**Fix.** It first waits, for up to `--timeout`, until the node says that it serves. If it does not, the state is still copied, since in a disaster it is wanted, but the command fails and says why.
We ask the node and not the machine's date, which may be wrong. A node that lies can therefore still give an old state, though never a false one.

**Test.** `a_backup_from_a_node_that_is_left_behind_is_kept_but_is_no_success`.

**Cost.** A backup of a stopped subnet takes 20 s longer, and exits with 1.

**Independent attack.** Two testers found that a subnet which had stopped, as for an upgrade, gave its last pin for ever, without the calls of up to 5 s after it. A node that has had no new certificate for 2.5 s now offers a backup its
newest certified state, and the test demands the last saved call. Within those 2.5 s a backup is still the last pin, so it is up to 5 s behind the subnet's state, and 7.5 s old by the clock.
