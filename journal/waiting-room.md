# The waiting room

**Current.** It replaces the three subscriptions that each page of [the box office](box-office.md) held.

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

These are the first five runs of [the drill](../testing/drills/README.md#crowd) at its full size. **None met every limit, and the machine was never quiet.** It has 32 cores. The first three had the quick profile, and the others that of the tests, with the threaded gateway and the new store.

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

- **In runs 2 and 3, servers could not read for passes,** and 5,442 and 10,450 requests timed out in silence or after `Overloaded`. [The cause](#why-servers-could-not-read) was none of these three guesses.
  We first blamed the burst of reads, one for each pass and each hedged. A server now has at most eight under way, of seven keys each. Run 3 had that, and was worse, so it was not the cause.
  The second guess is a loop: a page that waited for its pass or payment asked for updates every 200 ms, and all of the drill's gateways and pages share one address's part at the nodes. Quick updates now last 3 s at most, and do not begin while a call waits.
  Runs 4 and 5 had no such timeout. But they also had another gateway and store, and slower players. Reads of cold rows, on a disk that others kept busy, are a third candidate.
- A test that waited for a page's sockets to close hung, since Playwright never reports those of a document that has gone.
- A resting page does not hear of a new opening for up to 75 s. The drill's browsers therefore reload, and the guide tells organisers to announce changes two minutes ahead.

## Why servers could not read

The first quiet run, of 5a30bc25, verified the draw in 7.4 s, which confirms that starved players had been the cause there. But 1,625 reads for passes failed, and Pay took 10,053 ms. So the fault needed *quick* players.

A gateway let one address have eight fetches under way, which is about 230 a second. The drill's pages and servers all have one address. After the draw 600 pages connect at once, with three uncached reads each, and a read that waits 160 ms is hedged to two more gateways.
The queue then outlasts a read's 5 s. Within an address it is fair by connection, so a server got one turn in 600. Real servers have their own address, but the buyers of a mobile carrier or a campus do not, so we mended the gateway and left the drill alone.

The eight bounded the surprise of an answer that holds a module. A read of cells' own rows can bring only a quarter as much, so it now counts a quarter. With 4,000 pages and ten players, which sharpens the burst:

| On a shared machine, one run each | Failed reads for passes | Pay, p99 |
|---|---|---|
| 8 fetches | 317 | 3,889 ms |
| 32 | 0 | 246 ms |

**The whole drill then passed,** at 3bc3779b with bug 3360's fix, with priority on a machine at a load of about 100: the draw took 7,423 ms, Pay 413 ms, and waiting 0.78 of a core. No read for a pass failed. It has not been run on a quiet machine since the fix.

One address can still have only about 900 uncached reads a second from each gateway. A burst several times the drill's would bring the stall back, since a gateway is not told of a read that its client has given up.

## Joins

Each row adds to the last. These are the drill's joins alone, through four servers, with 12,000 to 60,000 buyers on a shared machine. The quiet machine gave 1,258 for the first row.

| | A second | CPU for each, µs: bridge, servers |
|---|---|---|
| 5a30bc25 | 1,338 | 2,900; 2,070 |
| [keys in packs](sealing-keys-in-packs.md) | 1,244 | 1,030; 2,150 |
| servers without Express's router, streams or WebCrypto | 1,352 | 1,180; 1,730 |
| the bridge's rare steps in boxes, and 64 threads for sealing in place of 512 | 1,253 | 960; 1,330. The bridge's memory fell from 863 to 334 MB |
| **calls in batches** | 3,995 | 450; 1,020 |
| a mock provider without Express | 3,995 | 380; 780 |

**Three steps gained nothing in the rate, because we had guessed wrong twice.** The first profile had blamed the keyring. Then `top` seemed to show the bridge's main thread at 100%, but that line was the whole process's.
The nodes' counters had the answer: 42,886 calls were turned away for 24,006 that were answered. One key's calls to a cell pass through one node, and must arrive in order. When that node's share of a block's gas is spent, one call is `Overloaded`,
and all that are more than 256 behind it are `NonceEarly`. The pool then sends eight for each that gets through, which we think soon overruns the share again. Only 202 refusals caused the rest.

| Option | Why, or why not |
|---|---|
| A window for each key in the pool | It is the general cure, and any bridge with thousands of calls in flight needs it. But a node seals 236 KiB a round, which is 4,000 joins a second at two calls each. Not built |
| One call for a join | Details would be sealed before the buyer has a number, and so under a key that `forget` cannot find if the join is refused. Not built |
| **A list of joins in each call** | It halves the bytes, leaves about 100 calls in flight, and spares the bridge and the servers most requests. A server sends a call at once when it is idle, and otherwise every 25 ms |

### What stood in the way of 5,000

The whole drill gave 3,589. No process was short of CPU, and more servers made it worse, so it was still the gaps in one key's nonces.

| 60,000 joins, on a shared machine | Four servers | Six |
|---|---|---|
| a second, and calls turned away for each that was answered | 3,995; 0.19 | 3,006; 0.89 |
| with batches spaced 20 ms apart (434a64ed) | 3,865; 0.13 | 3,018; 0.95 |

So bursts of `enrol_all` are not the trigger, as we had guessed, and the spacing was not kept.

We then logged every refusal in `FairPass::decide`, and every copy that the bridge's pool sent. **The mean of 13 million gas a block had misled us.** Between stalls, joins ran at about 5,300 a second and took about 70,000 gas each, which is 37 million in 100 ms.
About one block in three has two rounds' calls of that node, so a burst soon passed its share of 46 million. The calls behind the refused one were then early, of which a block takes 11.5 million gas and 128 KiB.
Each recovery took 300 to 500 ms, and ended in a burst that was often refused again.

| Option | Why, or why not |
|---|---|
| A window for each key in the pool | A window does not pace. 5,000 joins a second need 1,700 items in flight, which at the old cost is 60 million gas if they meet in one block. Not built |
| A second key for the office | The four busiest nodes pool their shares, so two nodes get what one did. Not built |
| A larger share, or more room for early calls | It changes the protocol. Not built |
| **Less gas for each join** | Each join had read the terms three times, and looked again for the cancellation, old fingerprints, the reserve and the count of buyers. A batch now does that once, and an account that has not changed is not written |

| On a shared machine, one run each | Before | After |
|---|---|---|
| gas for a join | about 70,000, from the estimates of full batches | 41,800 |
| 40,000 joins, with the tests' profile: a second; blocks that refused a call for the share | 4,033; 5 | 4,300; 0 |
| 60,000 joins through four servers, with the quick profile | 3,995 | **5,194** |
| the same through six | 3,006 | **5,731** |

### What stands in the way of more

The drill has 3,072 joins in flight, and each takes about 550 ms: two calls, two batches' waits and a synced key. The bridge uses two cores, and each server one. The share allows about 11,000 a second if no block ever has more than two rounds.
The fullest block of the second row had 44.6 million gas, so a longer hiccup still brings a refusal, and the pool still recovers as slowly. A tenant that stores over its share of memory pays 20,000 gas for each cold row, which would multiply a join's gas.
Two million buyers are at about that size by default, so the guide asks for more memory. We have not measured it.

## Passes

They had fallen from 2,392 a second to 1,270 when look-ups began to share eight reads of seven keys. A read takes 44 ms, and 56 in 44 ms is 1,273. With 24 reads one server gives 2,719 to 2,829, in three runs with the tests' profile.
A gateway lets one address have 32, and a read has at most eight ranges, so the next step is another server.

## The draw's margin

On a host that withheld CPU, the drill's p99 was 10,113 ms and its median 5,657. Both fit a steady 11,600 pages a second from 1.5 s on, so it was a queue, and not the pages' spread. We ran one player with its quarter of the pages and turns, against one server.
From the second to the tenth second the player's thread was 84 to 97% busy, and the server's 15 to 35%. The p99 was 8.5 s, with a spread that ends at 4 s. A player also runs the real code of 275 buyers in those seconds.

So the drill [has eight players now](changed-tests.md#the-crowds-players). Real pages gain a second too: they ask within 6.5 s of the draw, and not 7.5. That raises the peak of two million from 330,000 requests a second to 400,000.

## A new buyer's first read

`storms` had once missed in `calm`, with `tickets` of 252.6 ms. We could not repeat that: three runs of version 17 gave 170, 170 and 171 ms, one of them beside the three scenarios that share its time. The record of the miss is gone. A later run on that host
was void for withheld CPU, which is our guess for this one too. It takes a stall of about 100 ms to move the p99 that far.

| A first read of `tickets`, median | ms |
|---|---|
| TCP, TLS, and the WebSocket with the read in its URL | 90 |
| from the gateway to a replica and back | 30 |
| waits for bursts: three at the gateway, and two at its upstream one | 18 |
| the driver's timers, the handshake's CPU and the check of the proof | 15 |

The third row is the difference between the first and the last line below. The p99 is set by reads that are made while another request's dial is under way, and so pay a fifth round trip.

| Time between bursts, at the gateway and upstream | Median | p99 | Gateways' CPU, s |
|---|---|---|---|
| **8 and 5 ms** | 153 | 171 | 17.7 |
| 8 and 1 | 151 | 167 | 17.7, and 7% more at the replicas |
| 4 and 5 | 146 | 161 | 19.8 |
| none | 135 | 149 | 25.6 |

**We took nothing off.** All that is left to take is 18 ms, for 45% more CPU at gateways that already miss their aim for CPU. An operator who has the cores can set `linger_ms`.

## Orders

`rates.ts` with 10,000 buyers, from the first order to the last charge's record, on a shared machine: 2,027 a second, and 2,363 once an outbox's scan no longer paused for entries that are under way, and the mock had no Express. The orders themselves were certified at about 4,000 a second, so **the aim of 3,000 is met for orders and missed for their charges.** Each charge is acknowledged by a call of the same one key, and we have not looked at the nodes' counters for those.
`rates.ts` also took a node's `NotAccepted` for success, and then waited ten minutes for charges that never came. It now sends such an order again.

The pool's log then showed no refusal of any acknowledgement. They left in bursts of about 1,000 every 320 ms, with the bridge's thread 22% busy. A scan found its 1,024 places full, ended, paused for 100 ms, and read past all those entries again, at 410 a page.

| 10,000 buyers, one run each | From the last order to the last charge's record | Orders and charges a second |
|---|---|---|
| shared machine, the tests' profile: as it was | 1.5 s | 2,541 |
| no pause after a scan that has found new entries | 1.3 s | 2,426 |
| four cores for everything, the quick profile: as it was | 1.9 s | 1,864 |
| a scan waits up to 300 ms for a place, and reads on (358fb7c2) | 1.2 s | 2,153 |

The second row was a wrong guess, and is not kept: a scan that finds no room begins nothing, so it still paused. **The last row was merged, and then taken out.** A second reader saw that its scan never ends while new entries keep the backlog full, so a charge that had met one 503 might never be tried again, and the scan's memory would grow. Ending each scan after about 2 s should mend that, but has not been tried. So **3,000 is not reached.**
`rates.ts` itself allows only about 4,000 orders a second, and its one thread is also the provider. So 3,000 needs a tail of 0.8 s, or a longer run. The queue's highest pace is 1,000 turns a second, so no sale needs that rate.

## The other drills, and what is left

On the quiet machine at 5a30bc25, `browsers` passed, and `storms` missed one limit: `tickets` took 252.6 ms in `calm`, against 250. Its `faulty` took 386 against 500. Neither has run since `dials.mute` and the larger window.
All three scenarios of `festival` passed at 3bc3779b with bug 3360's fix, side by side on four cores.

With the ping of [bug 125](bugs/bug-125-more-connections-and-dials.md#every-length-of-cut), on four cores, `faulty`, `pause` and `cold` passed. `stall` met its waits and dials, but was void, since gateways waited for a core for 23% of the time. The full `crowd` has yet to run with eight players.

- `faulty` has little margin. About 1% of its reads meet two bad gateways and take about 490 ms, so its p99 is that or about 360, by luck. `tickets` had 363, 362 and 362 ms before the ping, and 494, 362 and 492 with it; an earlier build had 507.
  The ping changes nothing else in the first 3 s of any recorded exchange. To send a hedged read in its dial's URL would take 30 ms off those reads, and is the next step.
- Two browsers that share a recovery code share nonces. The loser of a race cannot prove that its call did not run, so it says "Unknown", now with the likely reason. Only a key for each browser would end that.
- `paging.rival` stays two algorithms. The Rust one is used only by the driver's buyers, and starts again elsewhere. In a browser on a slow link that would throw away pages, and a port of the rival would serve no user.
