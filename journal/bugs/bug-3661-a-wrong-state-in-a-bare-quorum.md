# Bug 3661: a node with a wrong state did not mend itself in a bare quorum

**Open.** Found by seed 170508403, which fails on builds from before the changes to admission too. Nothing wrong was certified.

    cargo xtask sim --seeds 1 --first-seed 170508403 --trace info

**What the trace shows.** In a subnet of four, one node was down, and another had been made to miscompute eight times, the last 0.6 s before the healing. It had contradicted its own headers, and begun to sign again.
It then signed other roots than its two peers for the heights 23 to 25, so none was certified. The three finalized up to height 26, and then nothing for the 5 s that the trial allows. All three asked for snapshots, and none had one.

**The likely cause,** by reading `heed_dissent`. That node had already executed its blocks again once, so it waits until it is four heights past the disputed one before it tries more. It got three past it, and the subnet made no further block.
We have not confirmed that, nor seen whether the subnet goes on later. [Bug 3440](bug-3440-a-split-without-an-alarm.md) was of a like kind.
