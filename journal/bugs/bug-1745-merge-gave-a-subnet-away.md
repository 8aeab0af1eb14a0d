# Bug 1745: submitting a merge gave a third subnet to a rival's keys

**Found by** the tester of the fixes for orders and backups.

**How it showed.** Two subnets had each taken another order 1, one of them a handover to a rival. A third had taken neither. The governor's merge gave it the handover, and was then refused there.

**Cause.** A subnet at the point of parting is only behind, on both chains. The merge followed the longest, and `submit` gave that chain's orders as missed ones.

**Fix.** [The merge is undone](bug-1631-parted-chains.md#undone).

We weighed naming such a subnet among the merge's others, and checking the whole series before sending any. That runs against the cure for [bug 1744](bug-1744-merge-past-the-guard.md). A subnet that is later restored from before the parting would also still pass through the rival's handover.

**Test.** `no_order_follows_several`. The finder's script cannot judge this, since it stops where `--merge` is refused.

**Cost.** Bug 1631 is open again.
