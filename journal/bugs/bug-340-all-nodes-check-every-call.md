# Bug 340: when CPU was short, every node checked every call

**What we saw.** On a separate, quiet 32-core EPYC VM, `onsale --scale 0.6` gave holds of 11 s, and `--scale 1` of 21 s. The verifiers had 15 to 16 of the 32 cores, and there was one round a second.
With the disks in memory it was no better.

That VM's verifiers took 3.7 cores at `--subnets 4 --scale 0.25`, or about 29 µs a signature. That is what [our library takes without AVX-512 IFMA](../signatures.md#ed25519), and five times what it takes with it.
We did not record the processor's flags, so that is an inference. Its 18 cores for that sale are near the 20 to 22 of [version 10's measurements](../version-10.md), where a machine with IFMA takes 14.

**The cause.** Five of 13 nodes check a batch, and the others wait for their word (A1). The wait allowed 10 µs a call, where a crowded checker needed several hundred. Then:

1. Every node checked the batch itself, which is 2.6 times the work.
2. It made the late checkers suspects for up to 16 s, even those that had attested meanwhile.
3. It passed over suspects in choosing the checkers of later blocks. Soon all its peers were suspects, so it chose itself every time.

We found this by reading, from the verifiers' share, and did not count the suspects.

**The fix** is rule `checkers.time`. The wait follows the node's own checks and the slack. A checker is blamed only beside one that was in time, and never more than f are passed over.
At first the node's own checks counted even without slack. Liars slowed them with large calls and withheld their attestations, and one of the simulator's contests went from 880 ms to 1.05 s, past its limit.
Silent nodes are passed over at once, so a dead checker no longer costs a timeout every 8 s.

**The stretch** now adds 30 ms for each unit of contention above 1.2, where it added 15 above 1.5. The old pace reached 120 ms only when the voting thread waited six times as long as it ran.

## Figures

52 nodes on 16 cores of a busy machine, with the disks in memory, for 10 s, one run each. That is half of the launch's machine, so `--scale 0.5` there stands for `--scale 1`.

| Scale | | Hold: median, p99 | Cores: replicas, verifiers | Pace, ms |
|---|---|---|---|---|
| 0.45 | the old stretch | 313, 554 | 11.7, 1.5 | 102 |
| 0.45 | 35 ms a unit from 1.2 | 317, 486 | 10.2, 1.5 | 139 |
| 0.45 | the old stretch, short time slices for the voting and log threads, long ones for the workers | 761, 4,848 | 12.5, 2.5 | 114 |
| 0.5 | the new stretch, and a wait that follows only the slack | 2,862, 7,816 | 13.6, 3.7 | 149 |
| 0.5 | that, with all threads in the scheduler's batch class | 359, 537 | 10.9, 1.4 | 149 |
| 0.5 | that, with the state thread at niceness -4 instead | 313, 614 | 12.1, 1.9 | 110 |
| 0.3 | the fix, with the IFMA code switched off | 639, 2,122 | 13.2, 4.6 | 146 |
| 0.3 | **that, with batches checked by zebra** | **264, 394** | **10.1, 2.6** | 109 |
| 0.3 | that, in the batch class | 347, 556 | 9.7, 2.7 | 149 |

The batch class looked like a cure in the fifth row. But it only makes the voting thread wait longer, and so stretches the pace to its limit, which the last row shows to be worse.

**What it costs.** A liar that is on duty and does not attest holds a block up for longer while CPU is short, until it is a suspect.
