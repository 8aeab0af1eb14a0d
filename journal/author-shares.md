# Authors' shares, and what else a peer may cost

**Partly replaced:** how execution applies the shares is now [one fair pass](sharing-a-block.md).

Four lying nodes, within their budgets, could still hurt every client in four ways. They took all of a block's places with batches of one
call (`CRUMBS`, `CENSOR`). They filled the verifier's queue with blocks that could not win (`CLOG`). They made honest nodes send each other
the same large batches again and again (`BULK`). And they filled execution with calls that had not been through admission (`FILL`).

Figures are p99 waits in ms. Unless it says otherwise they are from the simulator, with 13 nodes, a 30 ms round trip and 100 calls a
second. Without liars the p99 is 180. A liar that only drops the calls sent to it already gives 300 to 400, while its clients try another node.

| Strategy | Before, two seeds | After, four seeds |
|---|---|---|
| `CRUMBS`, 7,500 calls a second for 3 s | 2,570 to 2,640, and rising | 480 to 560 |
| `CENSOR`, beside a stranger's 16 KB calls | 8,940 to 8,960, of a run of 10 s | 450 to 510 |
| `CLOG`, one liar, after 10 quiet seconds | 4,950, of a run of 5 s | 270 to 390 |
| `BULK` | 1,080 to 1,450; 1,300 MB served | 530 to 570; 140 MB served |
| the same at 200 Mbit/s | 3,480 to 3,540 | 620 to 780 |
| `FILL` | 1,120 to 1,330 | 440 to 460; up to 520 with batches that just fit in a share |
| `STUFF` | 610 to 730 | 480 to 490 |
| `CHOKE` | 550 to 660 | **590 to 920** |
| `WITHHOLD` | 250 to 260 | **430 to 470** |
| `CAPTURE`, `STALL`, `FREEZE` | 580 to 660 | 560 to 640; up to 670 with batches that just fit |
| `PAD` | 440 to 580 | 460 to 620 |

The two in bold got worse. That is the price of asking one peer at a time, below.

On real nodes (`onsale --subnets 2 --scale 0.1 --seconds 25 --faults adaptive --strategy NAME`, one run each, on a quiet 32-core EPYC, before the
last change to timeouts), with no violation and nothing unanswered:

| | look | hold | buy | Replicas' cores |
|---|---|---|---|---|
| `fill` | 50 | 446 | 685 | 9.5 |
| `choke` | 43 | 583 | 844 | 7.1 |
| `stuff` | 43 | 446 | 556 | 9.0 |
| `bulk` | 43 | 509 | 640 | 6.1 |
| `clog`, 30 quiet seconds and then 10 s | 45 | 584 | 859 | 2.1, over all 40 s |

The first costly cell multiplied numbers, and gave 408. It turned out to take a fifth of a nanosecond for each unit of gas, so it filled
little. The present one takes half a nanosecond. The simulator charges a whole one.

## One share for each author

What bounds the work that liars put ahead of honest calls? Before, only the size of a block did. An earlier cap on each author's calls was
enforced by honest makers alone, and made `FILL` worse. The likely reason is that a lying maker names honest batches behind its own, and
routing turned away whatever came last. So the bound has to hold in execution, and execution has to know the authors.

| Option | |
|---|---|
| Order batches by the largest part that they take of any limit, and no more | A trial patch cured `CRUMBS` and `CENSOR`. It does nothing about execution |
| Less gas in each block | Not built. It lowers what a fast machine can do, and honest calls are still turned away |
| Share a block's gas between cells | Not built. Liars can call many cells, or the one that the clients want |
| Rank a maker last when its block has honest calls turned away | Not built. It is forgiven every 8 s, and one bad block in a hundred sets the p99 |
| **Authors sign their batches, and one formula gives each its share at the maker and in execution** | Built. It costs one signature for each batch, which only its checkers and its maker verify |

The share is 1 / n of a block, or twice what the (f + 1)-th busiest author takes. The second part keeps a block full under any load that
reaches f + 1 nodes, as the shipped clients' does. **The cost falls on a load that reaches f nodes or fewer**: each of 13 then carries at most 460
calls, 160 KB and 11.5 million gas of one tenant in a block, which is 9,000 calls a second. That follows from the formula, and was not
measured. Calls past the share of gas are turned away, and their clients try another node.

We first wrote that f liars cannot raise the share. They can, by being clients of one honest node, which is then the (f + 1)-th busiest.
Early calls did it for nothing, since they counted and never ran: with 800 a second beside `FILL` in batches of 100, the p99 went from
380 to 890, and from 540 to 1,120 if the liars also dropped calls (two seeds each). Early calls still use up their author's share, but no longer
raise it, which gives 450 to 550. Calls that do run still raise it, and 100 a second give 470 to 900.

Signatures closed two more holes. A liar could relay an honest batch first, so that it waited in the liar's queue. And a maker that served
its forgeries only on request could not be told from an honest maker that had been given them.

## Fetching

A retry asked f + 1 peers for everything, after a timeout that ignored size. Now one peer is asked at a time, answers come in parts, and
each part that arrives puts the timeout off. Honest nodes serve 1.0 to 1.8 times what one copy each would take.

Asking one at a time has a cost, which we underrated twice. `WITHHOLD` rose from 250 to 620, because a suspect maker was given its whole
timeout. A try that waits only for suspects now ends as soon as a healthy source is known. Then one seed in four gave 1,650, because the timeout
doubled with each of several liars in a row. Now the first f timeouts do not double.

Four large batches in one block made its maker send 4 MB, and lose its round. So only one batch in a block may be larger than a share, which
took `CHOKE` from about 800 to about 640.

## What the search found next

It reached 2,310 with batches of a megabyte, sent faster than blocks could take them. We guessed that the timeout was too short, and then
that the share of bytes was too large. Doubling the one and halving the other left it at 1,040 to 1,490. The cause was that a full queue dropped its
*oldest* batch: the liars pushed out what a quorum had acknowledged, so the maker served it to everyone. A full queue now drops the
newest. The same attack gives 710 to 1,220 over five seeds, and under `STUFF` honest nodes now serve each other almost nothing.

After that, `cargo xtask sim --search --seeds 192 --first-seed 7` reached 1,470, with liars that refuse fetches and delay attestations. That was before the
last change to timeouts, and has not been repeated.

## The verifier, memory and links

The verifier's queue was unbounded, and calls were checked before any vote if their batch also held a draw. Such a batch is now invalid. A fair
queue for each maker was the first plan. It is not needed: the pool already knows which blocks are still wanted, so it hands over one block's
worth at a time, finalized first, and forgets the rest when their blocks lose. The same table bounds the batches that only a liar's block
names, which used to stay for 20 s. That bound first relied on consensus asking about the block again, which it never does once the
maker has equivocated. In a round that could not end, a liar could then have all 256 batches of a megabyte held; a test with 50 held 48 MB.
The pool now gives up such a block itself, when the next batch arrives.

Links report handshakes, and reads that complete no message, to the budget that messages already use. Measuring the CPU time of each link
would be more general, but fixed prices keep the budget inside the replica, where the simulator runs it.

## Seeds

Two seeds in three now use the shipped settings, and all draw liars at full strength. A seed cost 0.5 s of CPU before, and 0.7 s after (1,500
seeds on the EPYC). The first failure was the simulator's own: it never closed a link that stayed over its budget, as a real node does.
