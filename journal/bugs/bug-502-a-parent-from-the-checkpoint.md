# Bug 502: the simulator reports a vote whose parent is in no log

**How it showed.** Of 1,153 further seeds with handovers, at b7efe600, seed 4903559 failed: node 0.0 voted for height 156 "without the parent in its log".

**What happened.** All four nodes were killed 43 ms after an epoch's last block, 154, was certified. We ran the seed again with more logging:

| Time, s | Node 0.0 |
|---|---|
| 32.0471 | starts from a checkpoint of height 154, and so in epoch 4. Its key store is still in epoch 3. It queues the change for the key store |
| 32.0534 | makes block 156 on the epoch's first block, 155, and queues a sync behind that job, on the same worker |
| 32.0655 | sends the vote. The key store is in epoch 4. Later in the same turn, the replica shows a directory with the change |

**The check was wrong, and the vote safe.** Block 155 follows from 154, which was on the disk twice when the vote left. But the check took a block as kept when the replica showed it in a directory, one effect too late here.
That could also be too early, since a directory has a change from when it is learned.

**Fix.** The check now reads the key store itself, at each start and each sync. It no longer takes the replica's word for anything. With it, the seed passes at b7efe600, with the same schedule up to the vote. It does not reach that state at 57905c5c.
The control `no-sync-before-voting` still fails.

**Our first guess** was to count the first block after a checkpoint's last block as kept. That would have passed too, but it accepts more, and leaves the early case as it was.
