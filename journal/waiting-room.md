# The waiting room

Current. It replaces the three subscriptions that each page of [the box office](box-office.md) held.

## The problem

A waiting page held a connection, one shared feed and two of its own. A gateway with default settings served 4,000 such pages, and given 6,000 it served 2,191. Tuned, 15,000 pages took 0.74 of a core at the gateway and 0.33 at the nodes, so 100,000 would take
about seven cores, where the target is two. One `gatehouse serve` carried every page, join and pass, with 855 KB of uncompressed script.

## The options

| Option | Why, or why not |
|---|---|
| Stay connected, with only the shared feed | Two million connections need over 100 gateway processes that do nothing, and a million updates a second. Not built |
| Let go, and dial again for the draw | 100,000 handshakes in 10 s are four cores at 400 µs each, and two million are 80. That is the rush which a waiting room exists to prevent. Not built |
| **Let go, and fetch one proof over plain HTTP** | A proof needs no trust in its carrier, and all pages want the same one. So a cache can serve the whole crowd, and the network serves one read a second to each server |

The proof is 2.5 KB with 100,000 accounts. It has the number of buyers, from which each page works out how often to ask, so a small sale is as lively as before and a large one needs no setting.
The server is not trusted with more than before. A page that gets nothing true and recent from it in three tries asks a gateway.

A live page now has one feed of its own and not two, since its account shows when that has passed to another key. It asks for updates every 200 ms only for the first 3 s in which it expects a change, and every 2 s otherwise. Before, every page whose turn had come asked at 200 ms for ever.
A page gets its pass when its turn is near, and not when it loads, so passes come at the pace of the queue and not of the joins.

Further servers need no agreement. Those in the first one's folder find its bridge through a file, so there is still one keyring and one `forget`. We did not spread keyrings over machines, since an erasure would then have to reach each of them.

## Where the time goes

These are all the runs of [the drill](../docs/drills.md#crowd) at its full size. **None met every limit, and the machine was never quiet.** It has 32 cores. The first three had the quick profile, and the others that of the tests, with the threaded gateway and the new store.

| | 1, on four cores | 2 | 3 | 4, the present pages | 5, the same |
|---|---|---|---|---|---|
| Load average | 100 | 110 to 340 | 65 to 90 | 200 to 500 | 90 |
| Cores while 100,000 pages wait (2) | 0.62 | 0.65 | | 0.74 | 0.63 |
| of which servers; nodes; gateways | 0.49; 0.11; 0.01 | 0.53; 0.10; 0.01 | | 0.58; 0.13; 0.01 | 0.47; 0.13; 0.01 |
| Cores in the 10 s after the draw, and the players' | 1.0 | 1.4, and 3.2 | | 1.0, and 1.9 | 1.1, and 2.1 |
| From the draw to its proof, median and p99 (10 s) | 5.8 and **16.1 s** | 3.9 and 7.0 s | | 7.5 and **19.0 s** | 7.0 and **14.7 s** |
| From Pay to a certified order, median and p99 (1 s) | 0.38 and 0.91 s | **26 and 44 s** | **no pass in 60 s** | 0.32 and **1.86 s** | 0.27 and **1.03 s** |
| Joins a second (5,000) | **690** | **626** | | **326** | **782** |

The draw's wait is the pages' own spread, 1.5 to 7.5 s, in the one run in which the players got 3.2 cores. In the others they got less, so we think that they were what fell behind. Only a quiet machine can show that. Chromium's pages had their places within 7.6 s in every run that ended.
With 20,000 pages and the same turns, at a load of 40, the p99s were 3.3 s and 0.53 s, and 942 joined a second. That was before the last change below.

## Wrong guesses and failures

No limit, time or workload changed between the runs.

- **In runs 2 and 3, servers could not read for passes,** and 5,442 and 10,450 requests timed out in silence or after `Overloaded`. **The cause is not proven.**
  We first blamed the burst of reads, one for each pass and each hedged. A server now has at most eight under way, of seven keys each. Run 3 had that, and was worse, so it was not the cause.
  The second guess is a loop: a page that waited for its pass or payment asked for updates every 200 ms, and all of the drill's gateways and pages share one address's part at the nodes. Quick updates now last 3 s at most, and do not begin while a call waits.
  Runs 4 and 5 had no such timeout. But they also had another gateway and store, and slower players. Reads of cold rows, on a disk that others kept busy, are a third candidate. If it returns, log the server's `onTrouble`, and the nodes' refusals.
- A test that waited for a page's sockets to close hung, since Playwright never reports those of a document that has gone.
- A resting page does not hear of a new opening for up to 75 s. The drill's browsers therefore reload, and the guide tells organisers to announce changes two minutes ahead.

## What stands in the way of 5,000 joins a second

**That aim is missed.** A join is two calls through one bridge, and makes a sealing key, which is two files and two syncs. One profile of the bridge, at about 800 joins a second on four busy cores, gave 1,280 µs for each:

| Part | µs | Can it be spread? |
|---|---|---|
| the keyring and sealing, on about 240 threads | 840, of which syncs 290 | only up to the file system's one journal and the folder's lock |
| the main thread | 200 | no, so it alone stops near 5,000 a second |
| the store, and HTTP | 140 and 100 | no |

`serve` took another 990 µs, which more servers now share. The profile also showed that the key was looked up, and its folder synced, for each of a join's two sealed fields. That is now done once.

The next steps, in order: keep sealing keys in one log that is synced for many at once and overwritten for an erasure, with a migration from the files; then make `enrol` and `set_details` one call. `forget` also reads every key's file, which is four million files at the launch's size.

Orders were not shown at 3,000 a second. The bridge posted only 32 charges at once, which a provider that takes half a second would have held to 64 a second. It now posts 512. The mock answers at once, so no run here shows that gain.
