# Overdrafts slow down, and never refuse

**Current.**

**The problem.** Three rounds of rules for handlers that lack room each caused new bugs. Version 14 still dropped handlers ([1760](bugs/bug-1760-callbacks-deadlock.md), [1501](bugs/bug-1501-callbacks-dropped.md), [777](bugs/bug-777-half-a-deal.md)),
failed calls falsely ([706](bugs/bug-706-outage-fails-a-cells-call.md)), and stopped work for an outage that it did not need ([1840](bugs/bug-1840-an-unused-subnets-outage.md), [1763](bugs/bug-1763-callbacks-take-every-share.md), [1761](bugs/bug-1761-upgrade-deadlocks-draws.md)).
Three principles were missing.

| Principle | Replaces |
|---|---|
| **A limit decides when a handler starts, never whether it finishes,** as `quota.held` already does for storage. So that waiting at the limit is no deadlock, the limit rises with the logarithm of the message's own wait, which needs no row | The bound that refused sends, its half for calls, the larger one in free turns, and three kinds of second run. One function now judges every cell's message |
| **A callback that waits counts against its own cell alone** | The quarter of a quota that was lent in an outage, and the double quota of a callback that held up only callbacks |
| **Ask whose chains an outage has stopped,** and not whether there is one. Only the subnet next to the fault knows, so it says so in its streams' heads, which the probes already fetch every 2 s | Three uses of "any subnet is in trouble", which was both too strict (1840) and too lax (706) |

## Options

Only the chosen design was built. The others were compared by reasoning.

| Considered | Why not |
|---|---|
| Count overdrawn calls as storage, and let `quota.held` bound them | It holds every later step, even those that would free room. At 17 KiB a call, one handler of 600 sends would then stop its tenant for 14 hours |
| Past the bound, give free turns ever more rarely | If the 360,000 callbacks of a large fan-out each send one call, each needs a turn, though the count does not grow |
| A step of 65,536 or 131,072 | A runaway tenant would have 1.2 or 2.1 million messages in every replica's index after a day, against 0.7 |
| Free turns for all, whatever is down | Chains that are stuck beyond a healthy subnet would overdraw until `quota.overdrawn` stopped the tenant, which is bug 1504 |
| Leave parked calls out of the counts, as parked answers are | In a pipeline whose last cell waits for an outage, they are what holds the first cell back |
| Only keep the turns in a circle that lies within one subnet | It is kept, for stuck tenants. Alone it misses circles between two healthy subnets, and partitions between two others |

## Evidence

`call_graphs.rs` runs random graphs of sends, forwards, callbacks, draws and timers, under quotas of 6 to 100, on four subnets. One is cut off, from all or from one other, for over six minutes. A tenant that does not use it must finish meanwhile.
The other's queues must stop growing, no block may spin, and afterwards no effect may be missing.

| In the executor's harness | Version 14 | Now |
|---|---|---|
| Random graphs | the first story lacks 1,024 effects | 500 stories pass |
| 600 × 600 under a quota of 1,200 | 284,400 calls | 360,000 |
| A deleted cell's 100 × 200 | 16,800 | 20,000 |
| 100 × 180 while an unused subnet is down | 180 | 18,000 |
| 200 calls of 50 sends, behind chains that never end | 8,300 | 10,000 |
| Sends of a greedy handler that insists on 10 | 1,010 | 32 |

On twelve real nodes, two cells fanned out towards each other while a third subnet was down, and one of their subnets was killed and restarted midway. All 280 callbacks had run 9 s later. Version 14 had run none after 71 s.

The design did not cure two hangs that were found meanwhile, and the random graphs had missed both: [1960](bugs/bug-1960-a-free-turn-that-nobody-used.md) and [1961](bugs/bug-1961-one-head-for-all-terms.md).

## Cost

- A stream's head has 2 more bytes, and up to 18 in an outage.
- A handler that needs hundreds of sends without room runs up to six times, where it ran three. The added runs stop at half of a message's gas.
- Handlers that multiply without end were held at about 278,000 calls. They now reach 737,000 in a day, all indexed in memory.
- A tenant with many cells can have about 540,000 callbacks waiting. Its statement counts them as queued messages.

## What cannot be had

Each pair's order makes a fan-out go breadth first, so no fixed memory fits every one. By calculation, 700 × 700 under a small quota takes about ten minutes, and 1,000 × 1,000 waits until the quota is raised.

P25 cannot hold to the letter either. Under a quota of 1, let a cell call itself, and that handler insist on a second call. The first is unanswered while the second is made.
So the second passes the quota, or the first fails, or it waits for ever. Failing it is right in that case, but it looks the same as a call whose room is held by chains on a slow subnet, which is bug 706.
