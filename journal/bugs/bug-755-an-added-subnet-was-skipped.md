# Bug 755: `tess` skipped an added subnet, and exited with 0

**Found by** the tester of networks that change.

**How it showed.** Subnet 0 stalled for 3 s during a handover. The command never mentioned subnet 1, where the retired key stayed the owner.

**Cause.** Each run looked for added subnets for 2 s, dropped the error, and took what it had for the network.

**Fix.** One function runs a step on every subnet that any subnet lists, and fails for each that has not shown its list. See [the design](../every-subnet.md).

**Test.** `a_command_that_cannot_read_the_list_of_subnets_does_what_it_can_and_fails` and `a_user_who_has_not_heard_of_an_added_subnet_does_not_leave_it_out`. The liars of two older tests now replay the directory's rows too. Otherwise the new read gave the present height away, and the command rightly succeeded.

**Cost.** Two small reads and a round of certificates for each subnet. A command on one cell's id no longer reads the list.
