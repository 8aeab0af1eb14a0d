# One window for load

**Current.** A flight now lasts until [a quorum has executed it](slow-machine.md).

**The problem.** Seven controllers throttled the same calls, and three of them reacted to one delay. Each had been added for a case that the others missed:

| Controller | Its state | It was for |
|---|---|---|
| `admission.delay` | a rate for each tenant, in the subnet's time | execution that falls behind |
| `batches.seal`'s narrowing | bytes in flight | CPU or links that are short, where that rate lay above what the machine could do |
| `admission.people-first` | a rate for frequent callers | the same, with bots |
| `admission.gas` | calls for each block | blocks that are quick but turn calls away |
| `flow.rate`, `gas.congested`, `calls.share` | | slow checkpoints, full inboxes and liars |

## The design

The first three all answer one question: how much may be in flight? Little's law answers it without a capacity or a gain. A node measures the rate at which its own calls are executed, and keeps in flight what that clears in the time that a call should take.
Frequent callers and tenants over their share are held to shorter times. The fair queue now orders calls by their work, so weights share the window with no formula of their own.

A shortage of gas shows in no delay, so it remains a second input. It shares one pace with `flow.rate`. `gas.congested` and `calls.share` stay: the first only repeats routing's verdict early, and the second is what stops liars.

**It is not shorter.** Four files of 476 lines became three of 635. What fell is the number of loops that feed on each other, from four to one and a pace.

| Option | |
|---|---|
| Increase and decrease by fixed factors, as TCP does | Reasoned about. A change takes four blocks to show, so it would swing widely |
| A window for each tenant and class | Reasoned about. The weights of classes would then share nothing |
| Shrink the node's window when a block turns calls away | Reasoned about. One tenant's costly calls would hold all others at their floors |
| **One window from the measured rate, with shorter times for those who should give way** | Chosen |

## What failed on the way

The model in `crates/ingress/tests/ingress/overload.rs` runs 20 of a node's calls in a round. Its limits were not changed.

| Tried | What happened |
|---|---|
| The window alone | Three rounds took all of it and the next three had nothing, so execution idled: 17 calls a round. Every window now has a pace |
| A floor on what is in flight | Beside liars who fill execution, an honest node got 0 to 5 calls a round, where 10 are promised. The floor is now a rate |
| A limit after four late blocks | At 4.5 times the capacity, that let in a backlog which took 9 s to clear. It is now two, if the second is no less late. A pause's backlog shrinks, and so starts none |
| Credit saved for two rounds | Large calls came in bursts of 15, and got 4.1 a round where 3.7 fit |

## Bots on real nodes

`onsale --subnets 1 --nodes 7 --scale 0.15 --bots --cell-kib 1` ran on four cores of a shared machine, which is too few, so the pace was stretched. Old and new ran in turn. Waits are a hold's median, worst p99 and maximum, in ms.

| | Load average | The four controllers | Bots' calls run | The window | Bots' calls run |
|---|---|---|---|---|---|
| frequent callers' window is the rate times their time and a round | 34 to 44 | 343; 663; 1,026 | | 517; 890; 995 | |
| | | 328; 1,284; 1,595 | 30,987 | 663; 1,149; 1,401 | 65,967 |
| it also shrinks as calls are later than that time | 101 to 160 | 343; 807; 2,356 | 29,934 | 450; 793; 931 | 121,266 |
| | | 392; 1,051; 1,246 | 30,664 | 452; 771; 903 | 96,627 |
| **by the fourth power of that** | 107 to 190 | 393; 681; 793 | 81,288 | 366; 619; 707 | 156,115 |
| | | 291; 570; 769 | 46,548 | 354; 606; 726 | 138,326 |

So people wait about as long as before. **But two to three times as many bots' calls run, for a quarter more CPU.** We infer that the window lets bots fill the time up to half of the target, where the old rate swung below that. On a machine that subnets share, it may cost the others.

The model had not shown this. A window must hold a whole batch more than is in flight on average, and with rounds of 150 ms that is more than the difference between the two times.

At three times those cores' capacity and without bots, one pair of runs answered 10,760 calls a second before and 12,175 after. **None of this has run on a quiet machine.**

## The drills

Each ran once, in full, while the machine's load average swung between 140 and 780. `overload` and `greedy-tenant` were not run.

- `weak-makers` passed.
- **`slow-execution` missed one limit in both sales.** Useful work in the worst window was 36% and 43% of the best, where 80% is needed. Every other limit held: at most 13 heights were finalized and not certified, and every excess call was told to come again.
  The driver ran 440 and 680 ms late, and [that figure has followed the machine before](slow-execution.md#useful-work). In the simulator, a like load keeps execution 96% to 98% busy in every 5 s (`overload::three_times_too_many_costly_calls…`).
  So we think that the machine was the cause, but only a quiet one can show it.

## Streams before new calls: tried, and not kept

At four times the launch on separate machines, crossing buys waited 18 s for their slices, while new calls waited 1 to 7 s. A block takes 384 KiB of slices however long its round is, so calls that lengthen the rounds starve the streams.

Commit 2869de5d allows no slowness while two blocks in five leave slices out. In the simulator, with a stream of 3 MB a second into a subnet that is flooded with costly calls:

| | Blocks a second, at the end | Gas a second, millions | A crossing call afterwards |
|---|---|---|---|
| without | 6.3 | 980 | 4.8 s |
| with | 9 | 820 | 3.9 s |

The backlog grew in both. Strict priority would end that, but would shut out a subnet's own callers whenever others send it enough. Carriers now take four or more busy streams while rounds are long, which lifts that limit. What is left to try is less room at the source, so that a buy waits before it is accepted.

## What is left

- **Nodes do not tell gateways their credit.** A pool still learns it from answers and refusals (`repeats.in-turn`), so `backlog.rs` and `spaced_reads.rs` stay. It would need its line of waiting calls in any case, and a liar's stated credit would have to be checked against its answers.
  A stated credit would save the fifth of copies that are refused. `Window::queue_max` is the number to send.
- **The opening.** With bots, people get a third to a half of their rate in the first second, since nothing yet tells them apart.
- On separate machines at four times the launch, one driver's pool left 180,000 reads unanswered, while the other seven answered theirs. We did not find why.
