# Fewer and cheaper rounds

**Current.**

## The problem

Rounds of 50 ms cut a hold's wait by a third, and made 2.3 times as many rounds. A round costs a node the same CPU however little it carries, and
nothing slowed the rounds when CPU was short. So 104 nodes on one machine did worse than before: at the launch's rate, holds waited 17 s.

Figures are from a 32-core EPYC VM that did nothing else, in runs of 20 s, one each. Waits are a hold's median and worst-window p99, in ms.

## What we built

| Change | Rule | Why it is safe |
|---|---|---|
| The pace stretches from 50 to 150 ms, by the time that the voting thread waits for a processor | T3 | The (f + 1)th longest wish lies between two honest ones |
| A maker waits a little for batches that are due, and attestations get more time | M5, A1 | Both only delay, and both are zero at the usual pace |
| The shares of all n nodes are combined without a pairing | H1, B1 | n - f of them are honest, which fixes the polynomial. The result is still checked to be in the group |
| A message that completes nothing causes no poll | | It is acted on within 20 ms in any case, so a wrong guess cannot stall a round |
| Only the newest pinned state is kept, unless a peer is asking | J3 | A peer that asks is offered that one, and all are kept from then on |

Five liars could make a replica hold a certificate that fails, and write it in a checkpoint. They could as well fork the subnet, so we added no check for that.

## At `--scale 0.4`

| | Hold | Replicas' cores |
|---|---|---|
| the stretch, the grace, no pairings and one pin | 186, 243 | 20.9 |
| with a stretch that begins at a contention of 0.5 and not 1.5 | 185, 266 | 19.3 |
| **the first, and no polls for routine messages** | **175, 232** | **20.3** |
| that, with a grace of 6 ms even at the usual pace, and a stretch from 2.0 | 187, 266 | 20.9 |
| that, with the state's thread at niceness 10, and a stretch of 40 ms a unit from 0.5 | 180, 229 | 18.6 |

With the skipped polls the subnets made about 8% more rounds on 3% less CPU. BLS is now 6% of the voting thread, where it was 22%.

## At `--scale 0.8`, the disk decides

Runs of the same build and seed differed more than any two designs did.

| | Hold, each run |
|---|---|
| the first row above | 290, 460; 304, 572 |
| with the clients' thread working in ticks of 5 ms, and the voting thread in ticks of 1 ms | 356, 717 |
| with the clients' ticks, and batches sealed earlier in place of the maker's grace | 501, 1,166 |
| with no polls for routine messages | 410, 799; 444, 934; 405, 852; 418, 707; 876, 8,982 |
| that at a fixed 130 ms | 489, 1,626 |
| that, with short time slices for the voting and log threads | 395, 700 |
| that, with the state's thread at niceness 10 instead | 272, 437 |
| stretching, at niceness 10 | 349, 700; 334, 1,715 |

We first took the slow runs for a fault in the skipped polls, and then for the allocator giving memory back. But in most of them a quarter of the machine
was idle and threads were waiting for the disk. The two best runs came without the skipped polls, so that suspicion is not fully cleared.

- The 104 logs write 170 MB/s, which is 270 bytes a call, and checkpoints 80 to 290 MB/s more. In the worst runs the disk stayed at 430 to 470 MB/s.
- A sync of 20 KB beside the sale took 5 to 7 ms at the median, and 24 to 45 ms at the 90th percentile. With a quarter of the load it took 0.7 and 1.6.
- A block waits for three syncs in a row. From its making to its finalization took 125 to 155 ms in the slow runs, against 65 in the best.
- Overwriting an old file was no quicker than appending, so [recycling the log's segments](write-ahead-log.md) would not help. Fewer bytes would.

A lower priority for the state's thread looks good, but we could not tell it from the disk's moods. On one core it would also let a flood of reads starve execution.
So it is not in, and neither are the ticks. None of the losers was committed, since each was a setting of a few lines.

At `--scale 1` the first build gave 832 and 23,528 over 30 s. With no pins, no purging by the allocator, the clients' ticks and a pace of up to 200 ms it gave 437 and 815.
First touches of memory took about 2 cores there. A node grows by 5 MB a second even without pins, and each new huge page costs milliseconds on this VM.

## What it costs elsewhere

- With the skipped polls, two of the simulator's contests with large batches passed their limit of 1 s, at 1.01 and 1.06 s. Nothing now waits while a batch is being
  fetched, and they pass. They were and are close to that limit: the worst p99 of all the contests is 950 ms.
- A certificate can wait 3 ms for the last shares, and a liar can make it wait that long at every height.
- While any node is down, nothing is saved on pairings.

## What a second reader found

All figures are in simulated time, with 13 nodes, of which four are down or lying.

**Liars could split the timers.** Nodes adopted the (f + 1)th longest wish directly. With one honest node short of CPU, four liars chose for each node whether that was 0 or 100 ms.
They told only the next first maker to stretch, so the second maker's turn came first. Heights in 20 s fell from 381 to 138, a call's p99 rose from 108 to 1,310 ms, and four honest makers were demoted.

| Option | Why, or why not |
|---|---|
| The others wait for the longest wish of all | Not built. One liar could lengthen every timer |
| The first maker follows the (2f + 1)th longest wish | Not built. Five to eight crowded nodes would get no stretch |
| **Nodes say which stretch they support. The first maker follows 2f + 1 of them, and the others f + 1** | The same attack leaves 381 heights and 108 ms. The worst of ten variants gave 190 heights and 247 ms, with no rival block |

It costs a byte in each heartbeat, and a stretch begins one round later. That was not timed in a sale. After a first maker that is faulty, later makers can still disagree by the stretch.

**A backup lost its pin sooner.** It asks for offers once, so its state was freed after 5 to 10 s where it had been 10 to 15. A request for a piece now keeps the pins too.

**No seed stretched the shipped pace.** Whether a seed is crowded was read from a copy of the generator, whose next number also chose the unusual settings.

Two things held. Of 40,323 sets of shares with up to f false ones, in subnets of 4 to 16, none gave a wrong signature without a pairing. They had points of small order, copies, negations
and shares of other messages. And a real node polled within 20 to 22 ms of a routine message at the median, and 41 ms at worst under a flood, on a busy 32-core VM.

## What is left

- **Fewer bytes to disk**, in the log and in checkpoints.
- **Other subnets' slices**, which every node checks. By arithmetic they are half of the verifier's signatures at `--scale 0.4`, and they grow with the number of subnets.
