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

A live page now has one feed of its own and not two, since its account shows when that has passed to another key. It asks for updates every 200 ms only while it expects something, and every 2 s otherwise. Before, every page whose turn had come asked at 200 ms for ever.
A page gets its pass when its turn is near, and not when it loads, so passes come at the pace of the queue and not of the joins.

Further servers need no agreement. Those in the first one's folder find its bridge through a file, so there is still one keyring and one `forget`. We did not spread keyrings over machines, since an erasure would then have to reach each of them.

## Where the time goes

These are runs of [the drill](../docs/drills.md#crowd) at its full size, with the quick profile. **The machine was not quiet:** its load average was about 100 on 32 cores.

| | First, on four cores | Second, on all |
|---|---|---|
| Cores while 100,000 pages wait (2) | 0.62 | 0.65 |
| of which servers; nodes; gateways | 0.49; 0.11; 0.01 | 0.53; 0.10; 0.01 |
| Cores in the 10 s after the draw | 1.0 | 1.4, and the players 3.2 |
| From the draw to its proof, median and p99 (10 s) | 5.8 and **16.1 s** | 3.9 and 7.0 s |
| From Pay to a certified order, median and p99 (1 s) | 0.38 and 0.91 s | **26 and 44 s** |
| Joins a second (5,000) | **690** | **626** |

## Wrong guesses and failures

- The first full run missed the draw's 10 s. It did not measure the players, so we added that figure and gave the second run more cores. No limit, time or workload changed between them.
- The second missed Pay's second by far. Each pass was a read of its own, and 600 buyers ask in the moment after the draw. 5,442 reads timed out, most after `Overloaded`, and each failure was asked again. Now a server has eight reads under way at most, of seven keys each.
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
