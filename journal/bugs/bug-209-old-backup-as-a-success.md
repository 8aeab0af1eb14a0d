# Bug 209: `tess backup` from a cut-off node reported success for a state of any age

**How it showed.** A tester of the operator's tools found it, on real processes. A backup from a node that was cut off exited with 0, and held a state that was 50 s old, where 5 s are promised. A scheduled refresh would have done so for ever.

**Cause.** It took the node's newest offer, whatever the node's phase.

**Fix.** It first waits, for up to `--timeout`, until the node says that it serves. If it does not, the state is still copied, since in a disaster it is wanted, but the command fails and says why.
We ask the node and not the machine's date, which may be wrong. A node that lies can therefore still give an old state, though never a false one.

**Test.** `a_backup_from_a_node_that_is_left_behind_is_kept_but_is_no_success`.

**Cost.** A backup of a stopped subnet takes 20 s longer, and exits with 1.

**Independent attack.** Two testers found that a subnet which had stopped, as for an upgrade, gave its last pin for ever, without the calls of up to 5 s after it. A node that has had no new certificate for 2.5 s now offers a backup its
newest certified state, and the test demands the last saved call. Within those 2.5 s a backup is still the last pin, so it is up to 5 s behind the subnet's state, and 7.5 s old by the clock.

## The second fix: a success holds every saved call

The first fix weakened the manual to fit the code: "up to five seconds old". A tester saved a call, took a backup, got exit 0, restored it, and the call was gone. Someone who
backs up before a risky step expects the opposite.

| Option | Result |
|---|---|
| Wait for a state as new as the source's newest certificate | Not enough. A node that is cut off goes on serving for 5 s, and one that lags may be 12 heights behind |
| Wait for a block dated after the command began | Rests on two clocks, and a block may be dated ahead |
| Send a call, and wait for its height | Needs a key and a tenant, and cannot work at an upgrade's stop |
| Have the source ask its peers | Needs only the admin port, but trusts the source |
| Ask n - f nodes for their final heights (chosen) | Needs no clock, and trusts no single node |

Only the last was built. A quorum signed the certificate of each saved call, and shares an honest node with the quorum that answers, so the highest answer covers the call. Of more than n - f answers the
lowest n - f are used, so a boast only leaves its author out. A node counts only while it serves or has stopped for an upgrade, since any other may have an empty disk.

Waiting for the next pin would add up to 6.5 s, so the backup has its source lease the newest certified state. A fifth backup within 10 s gets no lease, and waits for the pin.

**Cost.** The machine that takes the backup must reach the API ports of n - f nodes. A backup at an upgrade's stop now succeeds.

**Tests.** `fresh_backups`, on real processes, whose three tests failed before the fix. The simulator's `no_quorum_of_statuses_lets_a_backup_leave_out_a_saved_call` holds the rule against
nodes that are cut off, lie, are wiped or lose power.
