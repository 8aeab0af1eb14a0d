# What stands in the way of Cost, Overload and World

**Current.**

Each figure is one run with the quick profile, on a machine that others used too, unless it says otherwise.

## Cost: no third to take

On a quiet 32-core EPYC without IFMA, `--scale 1 --cell-kib 5` for 10 s had holds of 8,773 ms and buys of 10,665 (d5387459). `--scale 0.6` had 669 and 1,454 on 26 cores (a5714b15). So such a machine is short by about half.

One subnet at the launch's 7,500 calls a second ran on four cores with IFMA, which is its part of one machine (5a30bc25). Holds took 634 ms. This is its profile in mid-sale.

| Thread | % of all | Largest parts, in % of all |
|---|---|---|
| state | 35 | no function over 2: the trie's `put`, prefetching and `follow_branches`, hashing and copying lead |
| replica | 19 | the kernel 5.0; hashes 0.9; counting callers 0.4; the index of outcomes 0.6 |
| driver | 15 | signing 2.0; hashes 1.7; the kernel 1.8 |
| verifiers | 13 | nearly all Ed25519, which takes 2.3 times as long without IFMA |
| clients | 11 | the kernel 2.8 |
| checkpoints and log | 7 | |

The allocator is 6.5% across all threads. **We found nothing in ingress, consensus or the pool that is worth 1%, and took nothing off.**

**We had blamed the allocator's purging for the zeroing of pages,** since 29% of a verifier's time was page faults in one buffer. With purging off, four nodes faulted 50 times in 3 s in place of 2,000. But zeroing took 3.1% of the nodes' CPU then and 2.1% with purging,
and a node grew by 20 to 40 MiB. So it is the heap's growth, and a verifier is only the first to touch each new page.

What is left is large and dull: a build that is guided by a profile, which suits so flat a one, and fewer misses of the cache in the state. Neither was tried.

## Overload: the opening

On that quiet machine the drill found R = 23,133 (d5387459), though its host withheld 115 s of CPU in those six minutes. The worst window answered 104% of R, and an accepted call took 3.32 s at most. **It missed only the state's cache, with 525 MiB against 512.**

`overload --rate 6000` on those four cores (5a30bc25) met every limit but one. An accepted call took 4.98 s, against 4. That rate was our guess, and not the drill's search.

| Blocks made in seconds | 0 to 2 | 2 to 8 | 8 to 66 |
|---|---|---|---|
| from a block's making to its answers, median in ms | 1,118 | 1,700 to 2,100 | 570 to 1,000 |
| the longest from `Accepted` to the verdict | 195 | 2,554 | 338 |

In a like opening with logs, the second late block, which starts the limit, was executed after 0.9 s. By then 13,600 calls had been sealed. But about 10,000 then stayed in flight for three seconds more, which is twice what the window should hold.
**Our guess is that the window follows a round trip which the shortage itself has lengthened,** as [a maker's test of its link](hints.md#what-it-costs-and-what-went-wrong) did. Log that estimate in an opening, and then try the least of late for `usual` in `admission.window`.

## World with four sites down

`world --scenario world-faulty` (e28511b2) kills four sites at 10 s and starts them at 45 s. These are over all sites, in ms.

| Calls due in seconds | 0 to 8 | 10 to 12 | 12 to 14 | 14 to 44 | Limit |
|---|---|---|---|---|---|
| hold, p99 | 910 to 970 | **2,852** | **2,526** | 1,320 to 1,780 | 2,500 |
| of that, until its block | 380 to 430 | 1,864 | 1,592 | 500 to 930 | |
| buy, p99 | 2,130 to 2,450 | **6,136** | **5,137** | 3,290 to 4,180 | 5,000 |
| a round: median, longest | 173, 215 | 500, 950 | 267, 637 | 255, 347 | |

So only the onset misses. Rounds last 500 to 950 ms for two seconds, by our reading while dead makers still rank first. But calls wait as long for their blocks in the next two, when rounds are short again.

**It was the window.** One subnet at those sites lost four of them, with the window and without it, side by side on a shared machine. A hold's p99 in the four seconds around the failure was 1,927, 2,020, 1,875 and 1,666 ms with it, and 1,554, 1,588, 1,335 and 1,328 without.
A node's oldest call had been sealed only 20 to 85 ms before the previous block was made, so no batch queued. But the rate is measured over the failed rounds, and the near nodes were then given less than the displaced users sent.

| Option | |
|---|---|
| Allow a block more slowness than 300 ms over long distances | Not built. It does not raise a rate that failed rounds have lowered |
| Scale the floor by the least round trip of late | Not built. That estimate begins at 30 ms, and rises by 1 ms a second |
| **Scale the floor by the round trip, from 60 ms on** | Chosen, as [bug 3580](bugs/bug-3580-the-window-took-waits-for-a-queue.md). An overload that lengthens a round trip to 90 ms also raises the floor by half |

The drill then **passed,** in one run of 736ea7e3 on a quiet machine: holds took 2,048 ms and buys 4,602. The miss had been on a shared machine, so that is not all this change's gain.

## A quarter of the launch with `chaos`

d5387459 ran the new seeds 91021 to 91023 on the quiet machine. Holds took 285, **331** and 296 ms (300), and buys **686, 661** and 614 (650). So one seed of three meets the line.
In two traced sales, most holds of over 255 ms were of three kinds. A failed turn costs a rank delay. An equivocator's round is final after 165 to 275 ms in place of 72. And a mute maker swallows [its turn's calls](hints.md#what-it-costs-and-what-went-wrong).
The first two are in consensus: try a shorter least rank delay than 75 ms, and a quicker end to a split round. A pace of 42 ms took 24 ms off a calm buy, for a tenth more CPU.
A closer trace found [two other causes](the-first-second-of-chaos.md), and with those mended three new seeds met the line.
