# Bug 1922: a checkpoint's memory grew with the state

**Found by** the developer who took over the drill `soak`, in [a node's heap](../age.md#what-grows-block-by-block).

**How it showed.** Late in a sale, a node with a budget of 256 MiB kept about 100 MiB for the parts of its checkpoints. In a test with that budget and rows that pack well, writing one part took 174 MiB.

**Cause.** A part was limited by the bytes that it writes. But the writer also keeps a note of each node that it has seen, and each record that cleaning has loaded, unpacked. Those grow as more of the state is cold, and nothing counted them.

**Fix.** A part also ends when all of that comes to an eighth of the budget, or 32 MiB if that is more. The test's part now takes 91 MiB. That includes 34 MiB that are reserved and mostly untouched, the spare room of vectors, and the test's disk, which is in memory.

We did not make the limit on written bytes smaller. Each part may wait for a block, and a wide subnet needs large ones. Nor did we free each loaded leaf once it is written, since branches would still be unbounded.

To try the new way in which a part can end, we ran the state's tests once with the limit at 200 to 600 KB. 85 of 86 passed. The other writes one part in each round trip and ran out of rounds, since at that size the look-ahead alone fills a part.

**Cost.** With a small budget a checkpoint has more parts.

**Test.** `a_checkpoint_that_cleans_many_cold_rows_takes_little_memory`.
