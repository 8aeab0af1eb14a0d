# Bug 330: a sale on cold state collapsed

**How it showed.** In the first full run of `drill cold-state`, 625,631 events were waiting after 113 s. They drained at under 1,000 a second, with about 7 of 32 cores in use.

There were three causes, and each is enough to miss the target. The figures are from a busy 32-core machine, one run each, of
`onsale --subnets 1 --scale 0.125 --users 1750000 --cell-kib 305 --live --cold --memory-mib 128`, for 14 or 20 s. The sale offers 7,500 calls a second.

## Thirteen nodes need more reads than one disk gives

| | Reads of the disk a second | MB/s | Messages a second, of 12,500 |
|---|---|---|---|
| one node, which also serves all 15,000 clients' reads | 28,900 | 202 | all |
| four nodes | 66,900 | 449 | 7,300 |
| four nodes, with the fix below | 65,100 | 438 | 7,600 |
| the same, with the kernel's read-ahead off | 74,100 | 373 | 8,300 |

The disk gives about 75,000. A call takes two to three reads on every node: at least one for the cold branches above its row, and one for the bucket. So 13 nodes need about 250,000.
Even one read a call would be 97,500, so **no layout lets 13 nodes pass on this disk.** They need a disk each, as they would have in use. The drill now reports both rates, and takes `--nodes`.

Past that limit the rate falls further than it must. Each node has up to 64 reads at the disk, so a read waits for hundreds of others, and the few that execution makes itself then take most of a block's time.
Thirteen nodes on a quarter of that state answered 900 calls a second.

Turning read-ahead off was not kept. A start scans the outcomes, and snapshots and cleaning read leaves in order, so each would need a read-ahead of its own.

## Checkpoints counted the price of the disk as time

A cold call costs about 260,000 gas, so the sale used 2 billion a second, on a thread that was 40% busy. Rule J8 made a checkpoint due after 1.5 billion. Whenever one took over 0.7 s, rule H6 slowed execution
to 225 million gas a second, which is 870 calls. That is by calculation: in the runs above the disk gave way first.

**Fix.** Both rules now count [the time that a block took](checkpoint-cost.md).

## Blocks of one core's gas are too small

Eighteen blocks a second have 2.7 billion gas. The first seconds, when no node of the trie is listed as warm, need more. So one node with a disk to itself refused calls at the opening: its median hold took 170 ms, and its p99 5.9 s.

We did not lower the price. A call pays for about twelve nodes at 20 µs each, and its two or three reads take 90 µs each if a cell makes them one after another.

**Fix.** A subnet with cold state needs three cores anyway, for its readers. It states [a width](waves.md) of 4, which multiplies a block's gas, and whose groups wait for the disk side by side.

## What the readers cost

That node used 2.85 cores: 1.47 for dry runs, 0.49 for cold proofs and 0.40 for execution. Two thirds of the dry runs' time was in the kernel, mostly in waking and switching threads, at about 45 µs for each read on this VM.
Submitting reads in batches would save much of that, but a handler would have to be stopped and run again at each cold row. It has not been tried.
