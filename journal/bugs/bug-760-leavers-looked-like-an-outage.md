# Bug 760: running leavers made `tess status` report an outage, and `tess backup` fail

**Found by** the tester of networks that change.

**How it showed.** Two members were replaced, and the leavers ran on. Both commands counted two of four.

**Cause.** They asked the file's addresses. A leaver's answer is no failure, so nothing looked for newcomers.

**Fix.** Both read the epoch, and then ask over new sockets, since an old one may still lead to a leaver. A backup does not wait for that read, because a subnet in trouble may serve none. See [the design](../every-subnet.md).

**Test.** `status_and_backup_ask_the_present_members_while_leavers_run_and_once_they_are_gone`.

**Cost.** `tess status` takes 3 s to give up on a dead subnet, and longer on one that shows certificates but serves no reads.
