# Bug 3661: a node with a wrong state did not mend itself in a bare quorum

**Open.** Found by seed 170508403, which fails on builds from before the changes to admission too. Nothing wrong was certified.

    cargo xtask sim --seeds 1 --first-seed 170508403 --trace info

**What the trace shows.** In a subnet of four, one node was down, and another had been made to miscompute eight times, the last 0.6 s before the healing. It had contradicted its own headers, and begun to sign again.
It then signed other roots than its two peers for the heights 23 to 25, so none was certified. The three finalized up to height 26, and then nothing for the 5 s that the trial allows. All three asked for snapshots, and none had one.

**What we do not know.** Two peers are more than f, so that node should have executed its blocks again, and its log does not say that it did. We have not found why, nor whether the subnet goes on later.
The first place to look is the wait between repairs, which [bug 3440](bug-3440-a-split-without-an-alarm.md) changed.
