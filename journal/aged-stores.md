# Testing on a store that has been in use

**Current.**

## The problem

A cold node served 7,500 calls a second for 90 s, and collapsed when its store began to reclaim space. The drill `cold-state` lasted 90 s. At 25 GB the same would take 25 minutes, and a store in use is always there.

## How to age one

| Option | Verdict |
|---|---|
| Play the sale for longer | 25 minutes before the first figure. Not built |
| Write garbage into the files, or lower the cleaner's threshold | It knows the layout, and tests a setting that nobody uses. Not built |
| Rewrite the ballast, or a cell of its own | Whole files become garbage, which is the cleaner's easiest case. Not built |
| Rewrite until the files stop growing | The count of calls would differ between runs and between builds. Not built |
| Put each row's own value again | A store may notice that nothing changed. Not built |
| **Flip rows that are drawn evenly, and flip them back in another order** | Chosen. It is a tenant's calls alone, and the checker needs to know only their number |

A leaf has about four rows in any layout, since the hashes fix that. So a quarter as many rewrites as there are rows make at least as much garbage as there is live data. 1.6 GB take 70 to 90 s, in which a node writes about 4 GB.

## What it shows

All runs are `onsale --subnets 1 --nodes 1 --scale 0.125 --users 1750000 --cell-kib 305 --live --cold --width 4 --memory-mib 128`, once each, with node and driver on four cores of a busy machine.
Waits are the p99 of holds in the worst window, and the others are for a call.

| Layout and loader | Store | Holds, ms | Records read | KB read | CPU µs |
|---|---|---|---|---|---|
| old; batches through the page cache | fresh, for 35 s | 488 | 6 to 7 | 16 to 20 | 231 to 252 |
| old; 32 threads | aged, for 60 s | **3,243** | 8 to 11 | 22 to 28 | 269 to 338 |
| old; batches through the page cache | aged, for 60 s | **20,490** | 9 to 30 | 23 to 41 | 266 to 513 |

Cleaning came in bursts, and the last run met a long one, so the two aged runs do not compare their loaders.

## With pages and twigs

One node again, with direct batched reads and [gas for leaves](gas-for-leaves.md). Each ran once, on four cores of a machine that others kept 55 to 100% busy. Records are the state's own count, which includes those that came from the page cache.

| State; cache | Span | Mean wait of all events, ms | Records | KB read | KB written | CPU µs |
|---|---|---|---|---|---|---|
| 11 GB; 902 MiB (an early build) | the first 25 s | about 100 | 1.5 | 3.2 to 3.7 | 2.3 | 160 |
| 5.1 GB; 420 MiB | the first 330 s | 66 to 103 | 2.0 to 2.8 | 6.1 to 9.6 | 3.8 to 5.2 | 194 to 217 |
| 1.6 GB; 128 MiB | the first 70 s | 98 to 142 | 2.4 to 3.2 | 6.2 to 10.3 | 3.1 to 4.7 | 210 to 225 |

- The 11 GB run was stopped for want of disk, unchecked. While it was being aged, the early cleaner fell behind and the files reached 32 GB. The later one kept 5.1 GB of rows within 11.4.
- The 5.1 GB run answered the full rate until the machine's load average passed 300, at about 360 s, and then fell behind for good. Its lone node was restarted at 500 s and [served after 33 s](gas-for-leaves.md#what-it-broke).
  It left 567,000 events unanswered, and the checker's three violations are that gap. So **no run has yet shown the first row on an aged store.**
- The 1.6 GB run came after that fix. Its node was restarted at 70 s, and served after 2.1 s. Nothing was unanswered, and no promise was broken. But execution had been about 90% busy, so the backlog outlasted the sale, and holds took 5 s.
- Records for a call rose steadily, as nonces outgrew the cache. The aim of 1.5 holds only while they and the 1.75 million accounts fit.
- A call's CPU is dry runs (63 to 73 µs), the state's thread (53 to 62), the API (26), proofs (14), checkpoints (11) and cleaning (3 to 7). The floor for 2.5 reads is about 10 µs.
  In a profile of the dry runs, a quarter was descents of the trie, and nothing else was over a tenth. The state's thread spent nearly half of its time in the sweep that evicts.
- The replay ran 12,000 messages a second, or about 7,000 calls, on that saturated machine. The aim is 19,000 calls, and the state's thread alone allows only 16,000 to 19,000.
- While the 5.1 GB were aged, the cache reached 1,150 MiB ([bug 3101](bugs/bug-3101-cold-rewrites-overshot-the-cache.md)). The process then stayed at 1,680 MiB with the cache back at 410 ([bug 1926](bugs/bug-1926-slots-are-never-given-back.md)).
