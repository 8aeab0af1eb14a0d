# Version 11 against version 9

**A record** of version 11's runs, and not a decision.

34bf4dbb and 65f96082 ran in turn on a 32-core EPYC VM without AVX-512 IFMA, which did nothing else. The sale is `--subnets 4 --scale 0.25 --seconds 20`, on the seeds 93101 to 93103, with the quick profile's settings.

| | 34bf4dbb | 65f96082 | Ratio of medians | Aim |
|---|---|---|---|---|
| hold, ms | 449, 392, 364 | 237, 223, 230 | 0.59 | 200 |
| buy, ms | 892, 775, 753 | 531, 513, 521 | 0.67 | 450 |
| replicas' CPU, s | 463, 459, 459 | 290, 278, 295 | 0.63 | half |
| driver's CPU, s | 35, 34, 34 | 31, 30, 32 | 0.90 | |

**All three aims are missed.** The driver now sends later: its worst p99 is 9 to 10 ms behind the trace, and was 3 to 4. [The manual](earlier-benchmarks.md#on-one-machine-then) has the new build's other sales.

## Version 10, as the manual had it

Nodes and driver share a 32-core EPYC VM, with a yardstick of 36 to 41 µs. This is protocol version 10 (adfb04e6), built with
`CARGO_PROFILE_RELEASE_LTO=false CARGO_PROFILE_RELEASE_CODEGEN_UNITS=16`, which is the `quick` profile:

    cargo xtask --quick onsale OPTIONS --seconds 20 --seed SEED --out DIR    # 38 seconds with faults

Each sale ran twice. The VM's host was quiet for seed 81231, and withheld 1.7 cores on average for 81232. Misses of [the targets](../gatehouse/onsale/README.md#the-target) are in bold.
Every event was answered, and all 107 catch-ups were in time.

| Options | Calls/s | Seed | look | hold | buy | give | Median hold | Nodes' cores |
|---|---|---|---|---|---|---|---|---|
| `--subnets 4 --scale 0.25` | 15,000 | 81231 | 49 | 357 | 742 | 1,090 | 241 | 22.2 |
| | | 81232 | 60 | 470 | 937 | 1,371 | 312 | 19.8 |
| that with `--faults chaos` | 15,000 | 81231 | 90 | 699 | 1,286 | 1,767 | 255 | 22.8 |
| | | 81232 | 85 | **1,532** | **2,368** | 3,204 | 359 | 20.8 |
| that with `--bots` | 15,000 | 81231 | 62 | **3,018** | **3,282** | 3,324 | 441 | 23.5 |
| | | 81232 | 114 | **11,281** | **10,326** | **10,686** | 1,454 | 22.5 |
| `--scale 0.6` | 36,000 | 81231 | **775** | **17,060** | **14,293** | **15,749** | 2,798 | 26.6 |
| | | 81232 | **1,508** | **25,924** | **20,128** | **21,919** | 6,162 | 26.1 |
| `--subnets 1 --scale 0.5` | 30,000 | 81231 | 51 | **14,407** | **14,261** | **14,186** | 7,180 | 20.2 |
| | | 81232 | 72 | **19,325** | **18,100** | **17,831** | 10,501 | 17.6 |

The last two sales offer more than this machine carries: their backlog was answered after the sale had ended. `--scale 1` has not been run on it.
**The drills `cold-state` and `overload` have not passed at full size.** [The journal](version-10.md) has those runs, and the comparison with version 9. Thirteen cold nodes [need more reads than one disk gives](bugs/bug-330-cold-state-collapses.md). State, Links and World [do not hold together](together.md).

## Separate buyers

With `--buyers` every user has [a TLS connection of its own](../gatehouse/onsale/README.md#pooled-users-and-separate-buyers). In a sale's first ten seconds an event then costs the gateways 330 µs, and the driver 380.
These are of protocol version 11, with the quick profile. [The journal](separate-buyers.md) has every run, with its build and machine.

| Options | Machines | look | hold | buy |
|---|---|---|---|---|
| `--subnets 4 --scale 0.1 --cell-kib 1`, three runs of 10 s | one of 32 cores | 247 to **261** | 470 to 499 | 760 to 848 |
| `--subnets 4 --scale 0.1 --faults chaos`, 38 s | one of 32 cores | 281 | 889 | 1,164 |
| `--subnets 4 --scale 0.25`, 10 s | one of 32 cores | **21,679** | **22,530** | **21,993** |
| `--scale 1`, the best of three | 86 of 8 cores | **17,557** | **14,463** | **14,351** |
| `--scale 1 --faults chaos` | 86 of 8 cores | **8,156** | **17,703** | **19,286** |

**The launch has not met its target with separate buyers.** Its calm median hold was 319. But buyers whose gateways are short of CPU dial more and keep them short, and a few machines were in every run. The two other calm runs left events unanswered, and one failed the checker.


Its other sales there had holds of 643, 692 and 386 with chaos, where buys took 1,199, 1,345 and 819; of 3,619, 3,898 and 742 at `--scale 0.6`; and of 610, 282 and 753 at `--subnets 1 --scale 0.5`.
