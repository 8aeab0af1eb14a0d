# A pool that kept leaving its nearest replica

**Current.**

**The problem.** With World and Links, the worst 10 s were always the first, and looks missed their 500 ms at the far sites. We had blamed cold congestion control.
But in Sao Paulo the *median* look took 190 to 385 ms for the first four seconds, and 60 afterwards. In Johannesburg it went back to 230 for the last five. Those requests were going to other continents.

## Three causes

1. **Widening.** After a request was long overdue, or the median wait had grown by half, a pool spread its requests evenly over f + 1 replicas for 2 s. In World four of those are far. A pool expects a call to take 250 ms, and here it takes 800, so every opening widened it
   several times. One timeout of TCP did too, and far requests are overdue more often, which kept it wide.
2. **The first requests** leave before any distance is known, to a replica drawn at random, over a new connection. That is about 0.2 s of traffic, or 2% of a window.
3. **A gateway always used f + 1 replicas,** however far. The sale's driver does not use that policy, so no run had shown it. We found it by reading.

The far replicas are only there for evidence: an answer from one shows that the subnet works while the near one is silent. Samples give that too. So far replicas now get one request in 128, or in 32 while the pool is wide.
And once the first pings have shown which are near, the requests that wait elsewhere get a copy there.

In the client's model, with one near replica and twelve that are 200 ms further:

| Reads that took over 200 ms | Before | After |
|---|---|---|
| of the first 200 | 112 | 0 |
| of 1,000, after the near replica had paused for 400 ms | 542 | 33 |

**What we got wrong.** At first a replica that had not yet answered a ping counted as near, so the opening was as wide as before. And the test's first limit was above a far read's wait, so it passed without the change.

## The result

`onsale --subnets 1 --scale 0.125 --cell-kib 1 --sites world --link-mbit 300 --seconds 14`, which is the launch's full rate for a subnet. Each row is one run, at raised priority on a machine that was shared with builds. Waits are the worst window's p99, in ms.

| | Load average | Round: median; p99 | Holds | At the best and the worst site (1,250) | Looks at the worst site (500) |
|---|---|---|---|---|---|
| 2e605e6f | 68 | 216; 440 | 1,448 | 1,309; 1,557 | 724 |
| with [the wider window](execution-window.md) and [datagrams](datagrams.md) | 71 | 193; 271 | 1,219 | 1,095; 1,357 | 720 |
| and the first form of this change | 94 | | **1,136** | 1,075; **1,206** | 567 |
| the same, on another seed | 138 | | 1,319 | 1,279; 1,469 | 534 |
| its last form, with the day's other changes, on a third seed | 64 | 179; 245 | **991** | 926; **1,094** | **434** |

The last row meets the line at every site, from the first second. It also has the new store, and shares no seed with the others. Four sites down, buys across subnets and cold state were not run.
That run's median hold took 760 ms, nearly all of it in the trips that distance sets. What is left of the looks' tail is in the first second, while connections open and their windows are small.
