# Version 10 against version 9

**A record** of version 10's runs, and not a decision.

Version 10 set out to halve the sale's CPU, to shorten its waits, and to carry the whole launch on one subnet. On one machine its waits are
shorter, and it answered every event of two overloaded sales where version 9 left over 120,000 unanswered. **It does not use less CPU, and
it met none of the new goals that were measured.** No sale that ended broke a promise or had a node crash.

## Method

34bf4dbb and adfb04e6 ran in turn on a 32-core EPYC VM, on the same new seeds. [The manual](earlier-benchmarks.md#on-one-machine-then) has the
command, the build, and all of version 10's figures. Waits are in ms, and are the p99 of the worst 10 seconds.

Three rounds were planned, and two fitted: each build took over four minutes, where we had guessed 2.5. Version 9's overloaded sales ran only once.

The VM's host had other tenants. These are the cores that the VM waited for, averaged over each turn:

| Seed | Version 9 | Version 10 |
|---|---|---|
| 81231 | 5.0 | 0.04 |
| 81232 | 3.0 | 1.7 |

So **the first pair is no fair comparison:** it overstates the gain in waits, and version 9 used fewer cores because it could not get them.
The second is closer, and still favours version 10.

## The comparison

| Sale | Seed | Version 9: look, hold, buy, give | Median hold | Cores | Yardstick, µs | Version 10's hold (goal) | Its CPU over version 9's |
|---|---|---|---|---|---|---|---|
| `--subnets 4 --scale 0.25` | 81231 | 573; 34,127; 34,482; 32,788 | 5,571 | 15.5 | 39 | **357** (200) | 1.44 |
| | 81232 | 122; 832; 1,439; 1,976 | 392 | 20.4 | 36 | **470** | 0.97 |
| with `--faults chaos` | 81231 | 348; 24,202; 24,182; 23,564 | 1,246 | 19.7 | 50 | **699** (300) | 1.16 |
| | 81232 | 169; 10,002; 9,944; 9,170 | 502 | 20.8 | 36 | **1,532** | 1.00 |
| with `--bots` | 81231 | 461; 34,354; 34,522; 34,915 | 12,661 | 18.1 | 47 | **3,018** (1,000) | 1.30 |
| | 81232 | 201; 25,673; 25,915; 25,802 | 4,256 | 21.9 | 42 | **11,281** | 1.03 |
| `--scale 0.6` | 81231 | 1,505; the rest endless | 26,118 | 17.8 | 50 | **17,060** (300) | 1.50 |
| `--subnets 1 --scale 0.5` | 81231 | 144; the rest endless | 13,961 | 20.3 | 38 | **14,407** (250) | 0.99 |

- The goal for CPU was 0.5. The ratio is of cores during the sale, so where a backlog outlasted it, the two versions did unequal work.
- Version 9 left 129,521 and 120,735 events unanswered in the last two sales, and answered 29,587 and 24,007 calls a second.
- With chaos its slowest catch-ups took 10.7 s, which is late, and 7.1 s. Version 10's took 3.5 and 8.8 s.
- `--subnets 1 --scale 0.5` missed on a quiet host with a quarter of the cores unused. No profile was taken, so the cause is not known.

## What failed

These ran once each at 4c7376c7, on another such VM, each under a time limit. A run that was cut short has no verdict from the checker.

| Run | Result |
|---|---|
| `drill world --scenario europe` | **Missed all seven waits.** At the worst site: look 1,662, hold 44,277, buy 52,348, give 50,174. The nodes had 12.1 cores. Every event was answered, and no promise broken |
| `drill world --scenario world` | **Cut short** after 130 s, with 250,962 events waiting 68 s into the sale, and 68,500 at 88 s |
| `drill cold-state` | **Cut short** after 190 s, with 640,933 events waiting 93 s into the sale, and 625,631 at 113 s |
| `onsale --subnets 1 --nodes 4 --scale 2.5 --memory-mib 16384` | **Cut short** after 120 s, before the sale began: 98,187 of its 100,000 cells were laid out |

During the first two the VM got 11.9 cores and waited for 12.3, so they say little about distance. During the other two it used 7.0 and waited
for 2.5. That is unlikely to explain a backlog which drained at under 1,000 events a second, so `cold-state` is the one to look into first.
The VM's disk was not measured.

No time was left for `--scale 1`, `--subnets 1 --scale 1`, `drill overload` or the execution benchmark.
