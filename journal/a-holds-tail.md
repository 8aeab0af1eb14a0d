# Where a hold's tail and a buy's go

**Current.**

**The problem.** At 2aa230a9, `onsale --subnets 4 --scale 0.25` gave holds of 223 to 237 ms and buys of 513 to 531, where 200 and 450 are needed. `--scale 0.6` collapsed.

We joined each call's steps in the record with the nodes' debug logs, which give each block's vote, syncs, finality, execution and certificate. Figures are from a separate, quiet 32-core EPYC VM without AVX-512 IFMA,
unless they say "busy". Those are from a shared one, with IFMA masked. Waits are the worst window's p99 in ms, and each is one run. The logs were on, and cost 1% to 2% of the CPU.

## The time

The first sale at 2aa230a9, as the mean of the calls near each percentile:

| | Driver | To its block | Two crossings | To finality | Execution | Certificate | Reply | All |
|---|---|---|---|---|---|---|---|---|
| hold, median | 3 | 73 | | 63 | 6 | 21 | 17 | 183 |
| hold, p99 | 4 | 106 | | 69 | 8 | 23 | 18 | 226 |
| buy across subnets, median | 3 | 67 | 267 | 63 | 6 | 21 | 17 | 444 |
| that, p99 | 4 | 100 | 309 | 65 | 7 | 22 | 17 | 524 |
| the floor of a p99, with rounds of 50 ms | 0 | 80 | 200 | 45 | 0 | 15 | 15 | 155; 355 |

- **The tail is waiting for blocks, and not slow blocks.** Rounds took 55 ms at the median and 74 at p99, since the pace stretched on a machine that was half idle.
- **Previews were mostly off,** because they stopped at the first millisecond of stretch. That explains why [they had shown no gain](previews.md) on this machine.
- A sync took 2 ms, and 10 at p99. Three in a row, two of them the slowest of nine or of 13, are about half of what finality takes beyond its trips.
- Execution sometimes waited for attestations: up to 25 ms at p99, and 44 on the busy machine.

## The CPU, in cores

| Thread | The first sale (busy) | `--scale 0.6`, overloaded |
|---|---|---|
| replica | 6.1: Ed25519 1.7, sockets and TLS 0.9, sleeping and waking 0.6, BLS 0.5, the allocator 0.3 | 6.1 |
| state | 2.6 | 7.9 |
| verifiers | 2.1 | 7.1 |
| clients | 1.2 | 2.0 |
| log | 0.7 | 0.8 |

Under `chaos` (busy), 17 restarted nodes used 24 s of CPU in their first three seconds: 7.2 on the replica's thread, 5.7 in prefetching, 5.5 in execution and 2.1 on signatures. That was with `batches.executed`.

## What we changed

| Change | Gain by itself |
|---|---|
| `checkers.teams`: up to 12 nodes share a block's signatures, and not 4 | execution's wait for attestations at p99 went from 25, 3 and 6 ms to none in three runs. Holds took 231, 242 and 223, against 313, 226 and 242 |
| Previews are asked for a round sooner, and up to a pace of 80 ms | a median buy's crossing takes 111 ms, and took 132. That run also had the next row, and less stretch |
| The first maker begins most of a sync early | not run apart. With the last row, a median hold reaches its block in 67 ms, and took 73 |
| Time slices of 0.7 ms for the threads that vote, sync and answer clients, so that they preempt execution | the next table |
| The program's code is mapped with huge pages | 4.7% and 7.0% of all the nodes' CPU, in two pairs of small sales that ran side by side (busy) |
| `batches.executed`: no check of what f + 1 peers have executed | not run apart. By arithmetic it takes over half off a replay |
| `checkers.reserves`; no duty for a node that is catching up, and fewer polls there | not run apart. Before it, one busy run under `chaos` waited 650 ms for attestations at p99 |
| `batches.slices-ahead`; clients' calls are checked nearer to their batch; no tick for a step's last two votes | not run apart. By arithmetic, about 1 ms each |
| Recurring keys are decompressed once | not run apart. By arithmetic, a fifth of a vote's check without IFMA |

One build (2b7760ae, with two switches that were not committed) ran each of these once. A stretch begins when the voting thread waits so many times as long as it runs. Each cell has a hold and a buy.

| Slices | Stretch from | The first sale | With `chaos`, 20 s | `--scale 0.6` |
|---|---|---|---|---|
| usual | 1.2 | 268, 566, on a noisy host | | |
| usual | 2.5 | 214, 469 | 406, 796 | 1,570; 2,837 |
| **short** | **1.2** | 206, 456 | | 494, 1,011 |
| short | 2.5 | 216, 465 | 370, 790 | |
| short, at a pace of 43 ms | 2.5 | 223, 469 | | |

Short slices end the needless stretch at its cause, so the threshold stays. The last column changes two things at once. **A quicker pace lost again:** it took 1.6 cores more, and every step became slower.

## The result

2aa230a9 and the new build ran in turn, for 12 s on the seeds 51300 to 51302, without logs. The new build is c6e2729c, so it also has this version's cheaper signatures and execution.

| | 2aa230a9 | New | Aim |
|---|---|---|---|
| the first sale: hold | 302, 230, 228 | 214, 206, 218 | 200 |
| buy | 618, 520, 510 | 472, 454, 475 | 450 |
| replicas' cores | 15.6, 14.5, 14.0 | 13.3, 13.6, 13.4 | 11.5 |
| with `chaos`, for 35 s: hold | 386 to 692, in other runs | 313, 335 | 300 |
| buy | 819 to 1,345 | 639, 682 | 650 |
| `--scale 0.6`: hold | 742 to 3,898 | 1,506 | 300 |
| `--scale 1`, for 10 s: hold, buy | not run | 9,559; 10,690 | 500; 1,000 |

**Every aim is still missed.** All 94 catch-ups were in time, and every event was answered. The second run with `chaos` had logs.

The CPU fell by only 7%. Some of what was saved went into more rounds, of 52 ms and not 55 to 57, and into previews. So a round's cost is still far from 2.5 ms. In a profile of eight thinly loaded subnets (busy, and with few samples), about
40% of the replica's thread was in the kernel, over half of that to sleep and wake, and a quarter was Ed25519. What is left to try is datagrams for votes, and watching only the sockets without which no quorum can form.

`--scale 0.6` had given 494 in a sale of 8 s on an earlier build. It lies at this machine's limit, and we do not know whether the longer sale, the host or a change made it 1,506. Our first reserves stood in without any time for the calls,
and all others after a third of their former time. That adds checks just when CPU is short, so both now wait longer. **That was not measured:** our one run of it gave 21,810 ms on the busy machine, at a load average of 130 and with syncs of 50 ms.

`drill world --scenario europe-faulty` ran once, on the busy machine at a load average of 107, and **missed**. Holds took 690 to 970 ms before any fault, 480 to 930 with four sites down, and up to 2,319 in a second of their return. The worst window had 2,023 (1,000 allowed),
and buys 4,122 (2,000). The eight nodes served after 13 to 17 s (10). No promise was broken. It needs a quiet machine to tell a shortage from a fault of the design.

## Each kind of fault

`--subnets 2 --scale 0.06 --seconds 14` on the busy machine, with real-time priority, disks in memory and the first six changes but huge pages. So these show the protocol, and no shortage.

| | Hold | Buy | Holds of the second in which the faults began | Of later seconds | Without faults |
|---|---|---|---|---|---|
| `crash` | 241 | 601 | 403 | 200 to 213 | 183 to 188 |
| `slow` | 262 | 529 | 510 | 198 to 211 | 185 to 190 |
| `lie` | 275 | 511 | 509 | 194 to 287 | 182 to 206 |

Four missing nodes cost 18 ms, which is the vote to confirm. The tail is the calls that a replica held as it failed, which wait for their hedge, and under `lie` a few split rounds.
On a full machine the restarts' CPU adds a second tail, as long as the first.

## What did not pay, or was not built

- **Other ways to sync.** 52 threads synced in bursts of 13 (busy). The median sync of 60 KB took 5.9 to 6.3 ms when appending, 3.8 to 5.2 over old data, and 4.0 to 4.7 directly over old data. The p99s were 17 to 24, 16 to 17 and 14 to 15. This disk serves one request at a time, so only fewer syncs would help much.
- **No sync before a block leaves.** A maker could sync the mark "voted for several" a round ahead, and the signer would then sign at once. That saves 2 ms. But its vote would not vouch for its batches being on disk, which leaves f honest copies and not f + 1.
- **Checkers for stream slices,** as for calls, would save two thirds of their checks. But slices must be checked before the vote, or a replay would need other subnets' old keys.
- **Endorsements of f + 1 signatures** would save 44% of them, and prove less than a certificate.
- **Fewer trips.** A buy still takes 17 at least and 20 at the median in the simulator. 14 needs calls to go straight to the maker, whose share of a block is less than the launch's calls, and rounds that wait for no pace.
