# Bug 571: a gateway can be left knowing only leavers

**How it showed.** In [the outside check](promise-check.md)'s run `upused`, at c983b7e9, a gateway was restarted, and all four members of subnet 0 were replaced in the next 44 s. Each leaver went on running.
From the last handover to the end of the run, over 45 s later, the gateway said `Unavailable` to every read of that subnet. It gave no wrong answer.
It did follow subnet 1, whose members were replaced as quickly, but where one of its links had broken meanwhile.

**Cause, by reading.** Rule `sources.members` reads the directory once a minute unless a replica has failed. By then no replica that the gateway knew was a member, and leavers answer no reads.
[The guide](../docs/operations.md#replacing-members) promises no more: a gateway must reach one member that it knows.

**Meanwhile.** Take over a minute to replace a whole subnet, or restart the gateway with what `tess network-file` prints.

**A fix** might read the directory as soon as a replica keeps saying `Unavailable`, or let leavers show clients the epoch change that they already show to nodes.

**Test.** None in the repository.
