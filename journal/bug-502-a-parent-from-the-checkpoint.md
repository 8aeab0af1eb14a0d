# Bug 502: the simulator reports a vote whose parent is in no log (open)

**How it showed.** Of 1,153 further seeds with handovers, at b7efe600, seed 4903559 failed: node 0.0 voted for height 156 "without the parent in its log".

**What the trace shows.** All four nodes were killed 43 ms after an epoch's last block, 154, was certified. At its restart the node entered the next epoch at once, executed only 155, the first block, and voted 18 ms later.
So its checkpoint seems to hold 154, from which any restart derives 155. The check counts that block as kept only once the replica shows a directory with the change, which waits for the key store. The [unpaced first rounds](handover-pause.md) let the vote go sooner.

**So we think that the check is wrong, and the vote safe.** That comes from reading, and is not shown. The check is unchanged. Next: confirm the checkpoint's height, and then count the first block after a checkpoint's last block as kept.
