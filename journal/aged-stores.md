# Testing on a store that has been in use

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
