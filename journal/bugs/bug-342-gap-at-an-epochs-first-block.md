# Bug 342: a replay stopped at an earlier epoch's first block

In seed 227 of 73f04ae4, all nodes restarted in epoch 4 with states from before epoch 3. They held blocks 40 and 42, and asked each other for block 41 until the run failed, so the subnet stayed down.
That was the first block of epoch 3, which no maker sends and no node's log had.

Such a block follows from the one before it. So the block store now builds it, from its own blocks or from a peer's, and checks it against the hash in its child.
