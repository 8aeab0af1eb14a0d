# The pace of rounds

**Replaced by** [a window on execution](flow-control.md) and [a pace that stretches](stretching.md).

## The problem

A round costs each node a fixed amount, however few calls it carries: two threshold signatures, some sixty messages each
way, two syncs. A call waits half a round on average to get into a block, and a buy does so three times.

## What we measured

The pace is a setting (`--pace-ms`), so every candidate is in the same build. The standard on-sale at 4,800 calls/s on two
subnets of 13, for 20 s, on an 8-core EPYC VM. Two seeds; worst-window p99 in ms.

| Pace, ms | hold | buy | give | Replica CPU, s |
|---|---|---|---|---|
| 60 | 264, 267 | 551, 559 | 839, 840 | 99, 103 |
| 90 | 265, 269 | 605, 628 | 804, 977 | 77, 78 |
| **120** | **293, 293** | **530, 531** | **766, 764** | **69, 69** |
| 160 | 328, 336 | 807, 652 | 1,284, 966 | 63, 69 |
| 220 | 389, 394 | 825, 831 | 1,255, 1,262 | 54, 58 |

A round comes to about 8 ms of a node's CPU. Below 120 ms that is paid for almost nothing: 60 ms costs half as much CPU
again and takes a tenth off a hold. Above it, the saving is small and a buy soon comes close to its second. So 120 it is,
and 1.5 s when there is no work.

**What surprised us.** A buy is not steadily quicker with a quicker pace. Each subnet keeps its beat, so a parcel that just
misses the next subnet's block does so every time, and a run's figure depends on how the beats happened to fall. With
two subnets that is luck; with eight, some pair is always unlucky, and the p99 of a buy is about 700 ms. Keeping all subnets
on one beat would remove that, but on a shared machine it would also make all nodes want the processor at the same instant.
It was not built.
