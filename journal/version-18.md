# What version 18 costs

**A record** of version 18's runs, and not a decision.

**The question.** Did version 18's bug fixes make the standard sale slower or costlier, when calm or with faults?

**Method.** 98e1ef2c (version 17) and 982eef2b (version 18) ran in turn, three times each and with no warm-up, on a 32-core EPYC VM that ran nothing else. Each commit and its two cells were built beforehand. Each run was these two sales, with that commit's own driver and a fresh folder for each:

    cargo build --locked --profile quick -p tess -p tess-rogue -p gatehouse-onsale
    export TESS_BINARIES=$PWD/target/quick
    target/quick/gatehouse-onsale onsale --subnets 4 --scale 0.25 --seed 18011 --seconds 15 --out DIR
    target/quick/gatehouse-onsale onsale --subnets 4 --scale 0.25 --seed 18011 --seconds 35 --faults chaos --out DIR

The VM lacks AVX-512 IFMA. Its host withheld little CPU. In runs of 82 to 90 s, the processors waited 2.2, 0.9 and 1.2 s in all with version 17, and 1.5, 0.9 and 1.8 s with version 18.

Waits are the p99 of the worst 10 s, in ms, in the order of the runs. A call's CPU is the nodes' CPU over the answered calls and the 13 nodes of a subnet. All twelve sales passed the checker, with nothing unanswered, no crash and no late catch-up.

| | | Version 17 | Version 18 |
|---|---|---|---|
| calm | look | 41, 41, 41 | 40, 41, 41 |
| | hold | 187, 179, 177 | 181, 180, 181 |
| | buy | 452, 435, 433 | 449, 434, 440 |
| | a call's CPU on a node, µs | 78.2, 79.0, 76.9 | 78.7, 78.1, 79.9 |
| | the same in yardsticks | 1.62, 2.17, 2.11 | 2.19, 2.10, 2.28 |
| | nodes' cores | 15.1, 15.3, 14.9 | 15.2, 15.1, 15.4 |
| | largest node, MiB | 391, 397, 394 | 380, 378, 396 |
| chaos | look | 45, 44, 45 | 45, 44, 44 |
| | hold | 297, 289, 318 | 275, 317, 276 |
| | buy | 706, 644, 672 | 625, 662, 652 |
| | slowest buy | 1,669; 1,680; 1,828 | 1,713; 945; 1,747 |
| | a call's CPU on a node, µs | 87.3, 83.3, 85.2 | 84.4, 84.6, 84.8 |
| | the same in yardsticks | 2.41, 2.30, 2.35 | 2.39, 2.01, 2.33 |
| | nodes' cores | 17.0, 16.2, 16.6 | 16.4, 16.4, 16.5 |
| | largest node, MiB | 523, 528, 510 | 513, 524, 506 |

**Calm, we find no cost.** The median of the runs rises by about 1% for holds, buys and a call's CPU, and each stays inside version 17's range. Version 18 meets the aim of 200 ms for a hold and 450 for a buy in all three runs, once by only 1 ms. Version 17 misses it once, by 2 ms.

**With chaos, we find no cost and claim no gain.** The median falls by 21 ms for holds and 20 for buys, which is less than version 17's own spread (29 and 62 ms). Each version misses the aim of 300 ms for a hold once, and that of 650 for a buy twice.

**Compare the microseconds, and not the yardsticks.** The yardstick took 35 to 37 µs before ten of the sales, but 48 and 42 before the two that show 1.62 and 2.01.

**What this doesn't show.** Three runs with one seed can't rule out a cost of a few percent, and two whole commits say nothing of any one fix. These sales have no overload, cold state, gateways or restore, so fixes to those were not measured. [Version 17's own page](version-17.md) used another seed on another VM, so its figures can't be set beside these.
