# Coming back on cold state

**Current.**

## The question

A node that was restarted, paused or wiped must overtake a subnet that takes 7,500 calls a second, on a state of twelve times its memory. What holds it back? One disk gives about 60,000 reads a second,
which four nodes fill, so part of this needs a machine for each node: does the aged sale hold there, calm, with a restart, with `chaos`, with a wipe on 300 Mbit/s, and at the world's distances?

## The limits

- **A replay** needs about 2.3 reads a call. With warm twigs and no checkpoint in its way, the state's thread ran a message in 10 µs, or about 60,000 calls a second. A disk with 60,000 reads allows 26,000.
- **A wipe** has 1.6 times a bare copy, of which the download takes 1.07. The blocks of that time must be replayed in the rest, which takes 3 times the sale's rate, or 23,000 calls a second.

## What we found, in order

1. **A block waited for 1,500 to 1,900 records a second, a third of its time.** It began before its dry runs had ended, and read the same rows one by one. It now waits for them.
   Dry runs also stopped at a call's answer, so each gift's third cell was cold. They now follow answers. With both, a lone node waited for 210 to 230 records a second, most of them the oldest rows of `gas.disk`'s list.
2. **Dry runs went down the trie for every row, in each of a handler's three runs.** That was 11 of their 70 µs. They now keep what they have found, and a warm row needs no view. They took 69 to 76 µs a call before, and 58 to 70 after, with the answers' handlers added.
3. **A download was the slowest way back.** After 8 s away, a node began one in six runs of six, and took 15 to 21 s to reach its height by either way. Fetching what has changed reads each changed page at the source, and opens it again at the node, on the thread that the replay needs.
   After 16 s away, with the files in the page cache, a download and then a replay took 8.2 s, and the replay alone 6.5.
4. **A node that had been paused always fetched,** since its own pause counted as a wait for blocks. A test of the new rule showed that.
5. **An excess of memory voided all prefetching.** A replay holds several versions, and no branch was evicted while another shared its children ([bug 3101](bugs/bug-3101-cold-rewrites-overshot-the-cache.md)).
   At 128 MiB over, every reservation was void, though they were not the cause. Blocks then waited for 4,000 to 21,000 records a second, and the node fell further behind. Reservations are now void only for an excess that they may be causing.
6. **Prefetched records were lost on their way to the cache.** A sweep between two reads' records could free the cold node below which the second belonged. And the mailbox held 32 MiB, which two large blocks fill. A test shows the first. The second we found by reading.

## When to fetch

| Option | Verdict |
|---|---|
| Fetch if a replay would not overtake within 5 s, by the last blocks' times | The first blocks after a start are slow, so it always fetched. Tried |
| The same after a trial of 2 s, if the state outgrows memory | It still fetched in three runs of three. Tried in 27aa7497 |
| On such a state, never within 20 s of the subnet | A full subnet whose blocks only compute needs the download, and it is cheap there: `a_wiped_node_of_a_busy_subnet_with_320_mb…` failed |
| The same, only if blocks read a record for each 80,000 gas. Further back, fetch if 10 s of replay stay under 1.5 times the subnet's speed, and pause the replay for half of the gap | Version 17 had it. The second download was given up in both wipes, and its pause cost 29 s |
| Never fetch while blocks come | A node that is slower than its subnet would keep batches without bound. Not built |
| Always try a download for 5 s | It tells blocks that only read from those that write, but costs every wipe 5 s of its 78. Not built |
| **If blocks also rewrite what they read, fetch only at a gap of two whole copies, even while the subnet is stalled** | Chosen, as rule `snapshot.cold`. Only then does a download halve the gap. The trial and the long pause are gone |
| Send changed rows in place of pages | The node would still read and hash each page, which is most of a replay's cost. Not built |

So the protocol of snapshots is unchanged. Blocks that only read cold rows are replayed for up to 20 s, though a download would be quicker for them.

## Figures

**Four nodes on one quiet machine and one disk.** 1.6 GB, cold but not aged, 128 MiB, and one node down from 14 s to 22 s of 36. 5a30bc25 and a build with findings 1 and 2 and the second option above ran in turn.
The host withheld 40 and 52 s of CPU from the runs that are marked.

| | 5a30bc25 | That build |
|---|---|---|
| The node served after, s | 23.6; 27.8*; 24.8 | 29.3*; 25.7; 29.1 |
| Holds' worst p99, ms | 580; 5,825*; 1,093 | 2,139*; 1,591; 1,271 |
| The state's thread before the fault, µs a call | 48 to 57 | 37 to 49 |

That build was **no better at coming back, and its holds were worse** in the runs that the host left alone. Both fetched a snapshot. Findings 3 to 6 came from this and the next table.

**A machine for each node,** with the same build, aged stores, 4 cores a node (8 in the first row) and a tenth of the CPU stolen on average. Once each. Every sale missed.

| Sale | Holds' worst p99, ms | What happened |
|---|---|---|
| 4 nodes, 1.6 GB, a wipe on 300 Mbit/s | 2,272 | **The download took 52 s, at 300 Mbit/s throughout;** a bare copy takes 49. A second one and finding 5 then held the replay to the sale's own speed, so it never served |
| 4 nodes, 1.6 GB, 300 s | 74,000 unanswered | The restarted node served after 2.5 s. A slow machine had fallen into finding 5 while the stores were aged, and fetched throughout |
| 13 nodes, 3.1 GB | 19,053 | The same on two machines, and all were far over their budgets. A node took up to 2.4 GB beyond its cache |
| The same with `chaos` | no certificate for 97 s, which the checker reports under P7 | A slow machine was still 600 blocks behind in the ageing when the sale began, so five nodes were faulty |
| 13 nodes, 1.6 GB, 300 Mbit/s, the world's sites above TCP | 1,760 to 2,693 by site (1,250) | All were answered. It was 24 s with the old layout |

**The same sales again, with findings 1 to 5.** The machines lost 11 to 16% of their CPU on average, and the worst 40%. The cache of 256 MiB peaked at 365 to 482 on all 26 nodes, where it had reached 2,394. **The waits were no better.**

| Sale | Holds' worst p99, ms | What happened |
|---|---|---|
| The wipe | 3,173 | The replay ran at two thirds of the sale's speed or a little more, on a machine that lost 18% of its CPU. So it lost its trial, and **paused 29 s for a second download that was then given up.** The node never served |
| 4 nodes, 300 s | | It collapsed, with 780,000 events waiting, and was stopped |
| 13 nodes | 22,018 | The restart took 3.3 s. The three slowest machines took 430 to 1,060 µs a message. One had still been ageing its store as the sale opened |
| With `chaos` | no certificate for 12 s, and then for 77 (P7) | A machine that lost 34% of its CPU was last in every block, at 840 µs a message. We take it to have been a fifth faulty node, and did not prove that |

**One node, with findings 1 to 5,** 1.6 GB and not aged, on four cores of a busy machine, once: holds took 245 ms in the worst window of 60 s. 5a30bc25 had taken 581 there, in a run of 100 s.

**Four nodes on one disk, with all six,** aged, with the first table's faults, on a busy machine, once. **It missed by far:** 6,012 calls a second were answered, holds took 11.7 s, and the node served after 27.9 s.
Blocks took 74 to 97% of the time while the state's thread ran for 24 to 33% of it, so they waited for the disk, from which each node took 15,000 to 23,000 records a second.
No node fetched a snapshot, the cache of the two that we read stayed under 200 MiB, and no promise was broken. Once the others were idle, the replay ran 13,400 calls a second. With its files in the page cache, an earlier build's had run 19,000 to 23,000.

## Why nothing was certified for 77 s

The nodes' logs show five faulty nodes, where four are allowed.

- Node 6 lost 34% of its CPU, and the ageing left it behind. When the faults began it had certified height 2,095, and the subnet 2,283. It did not serve at any time in the sale.
- `chaos` wiped nodes 2, 8, 9 and 12, the last three of them for the last time within 15 s of each other. Each download of 3.1 GB took 56 to 64 s. Certificates began again two seconds after the first had ended.
- The product made it worse. The subnet was stalled, so node 6 fetched a snapshot and replayed too, on one thread. Its download took over 40% of that thread by itself. In 67 s neither covered the 190 blocks that it lacked.

So a sale on separate machines now opens only once every node is current, and a node whose blocks rewrite cold rows runs no such race. It still takes as long as its replay, so a quorum that needs it waits for that ([bug 29](bugs/bug-29-finalizing-waits-for-a-download.md)).

## Why the replay was slow

**The method.** One node ages a store of 1.6 GB with 128 MiB. Its files are copied as the sale opens, and its log's segments are linked as they appear. A node that starts on that copy replays 50 s of the sale, or 375,000 calls, the same each time.
Its files are dropped from the page cache every second. It has few certificates, as a wiped node has. A throwaway build printed the key of each record that a block waited for, and of each that a dry run read. That took a minute, and found what a reading had only guessed at.

7. **A block's use of a row ended the later blocks' reservations** ([bug 3520](bugs/bug-3520-a-use-ended-later-reservations.md)). That was three quarters of the waits.
8. **Spills filled the index with dead twigs** ([bug 3521](bugs/bug-3521-spills-filled-the-index-with-dead-twigs.md)). That was a fifth of the reads.
9. **A leaf that shrinks reads its sibling,** to see whether they merge, and no dry run did. That was half of the waits that were left. Dry runs now load it.

These ran on four cores of a machine whose load was 70 to 240, so only the counts can be compared with the later rows. Findings 7 and 8 were built together. The first accounts for the waits and the second for the reads, but we did not time them apart.

| Build | The replay took, s | Calls a second | Records a call | Of which a block waited for |
|---|---|---|---|---|
| Version 17 | 42.6 | 8,800 | 3.7 | 0.28 |
| With 7 and 8, twice | 24.7; 25.7 | 15,200; 14,600 | 2.7 | 0.07 |
| *Later, in turn, at a load of about 20:* | | | | |
| With 7 to 9, twice | 19.7; 20.3 | **19,000; 18,500** | 2.6 | 0.05 |
| Version 17, between those | 30.1 | 12,500 | 3.6 | 0.27 |

The times run from the node's first line until it serves. Finding 9's own gain in time is not known, since the load changed too.

**A machine for each node, with 7 and 8,** the new `snapshot.cold`, and the wait for all nodes. Once each. These machines had 8 cores where the earlier ones had 4, so not all of the gain is the build's. The busiest used about 2.5.

| Sale | Holds' worst p99, ms | What happened |
|---|---|---|
| 13 nodes, 3.1 GB, 120 s | **355** (was 22,018) | Looks took 121 ms. The restart took 1.7 s. A call took 2.3 reads of the device, 6.9 KB read and 4.2 KB written, with its two clients' reads. 8% of the CPU was stolen. The sale waited about 25 s for two nodes |
| The same with `chaos`, 90 s | 12,406 | **No promise was broken,** and all was answered. Four nodes were wiped, so the quorum needed a machine that lost 46% of its CPU, and took 253 µs a message. The wiped ones did not serve within the sale |
| 4 nodes, 1.6 GB, a wipe on 300 Mbit/s | 19,397 | **It served after 84.6 s** (78 allowed), with one download of 62 s. It replayed 17,000 to 28,000 calls a second on a sound machine. The quorum needed one that lost 36% of its CPU, and whose reads took 2 to 5 ms. That slowed the sale, and so shortened the replay |

## The same sales with the merged code

da25e73c, on other machines of 8 cores, which lost 4 to 9% of their CPU on average. Once each. Every event was answered, and every record passed.

| Sale | Hold: median; worst p99 | Aim | |
|---|---|---|---|
| 13 nodes, 3.1 GB, 120 s | 168; 353 | 500 | The restart took 3.9 s |
| The same with `chaos`, 90 s | 254; **1,814** | 1,000 | Only the seconds from 80 to 84 passed 1,000. Four of 44 catch-ups were late |
| 4 nodes, 1.6 GB, a wipe on 300 Mbit/s | 174; **1,381** | 1,000 | The node served after **93 s** (78) |
| 13 nodes, 1.6 GB, 300 Mbit/s with 0.1% lost, and the world's sites | 786; **1,793** | 1,250 | Two machines lost 25 and 34% of their CPU. A typical second had a p99 of 1,030 |

Their holds had taken 12 and 19 s with faults when the quorum needed a machine that lost about 40% of its CPU.

## What stands in the way

- **A bare quorum goes at the pace of its slowest machine.** Both misses above are that. On such a machine blocks took 95% of the time while the state's thread ran for 30% of it, so they mostly waited for dry runs.
  Those have four threads, each of which waits for all reads of its 24 tasks. We would next try more tasks at a time when reads are slow.
- **The small world has no cache.** Of 128 MiB the index takes 74, and unsaved nodes with what they pin take the rest. So a call reads 0.9 live row, 0.7 of its cells' other rows, 0.3 nonce, and 0.7 rows that are hot. The aim of 1.5 needs room for the last two.
  Sparing the main queue while the write buffer explained the excess changed nothing (16,400 reads a second with and without), and broke bug 713's bound. It is kept in 486709b4.
- **The state's thread takes about 39 µs a call in a replay,** which allows 26,000. Eviction is 8 of that, freeing 3, and moving leaves down 2. Reserved pages and their paths pass the trial queue in vain, and could be queued only after their block.
- **A block of 375 calls runs on one thread,** since it has too little gas for two groups.
- **Blocks still wait for about 200 records a second,** most of them the oldest rows of `gas.disk`'s list. After the wipe's backlog the four nodes waited for 800 and read 24,000, where they had read 16,000. We did not find why.
- **Four aged nodes need more reads than one disk gives,** by the figures before these findings. `cold-state --nodes 4`, `thin-links`' `cold` and `far-behind` have not been run since.
- **Calls that read many rows each are not prefetched,** since a dry run has 200,000 gas. Those that age a store waited for 30,000 to 55,000 records a second, and leave slow machines behind.
