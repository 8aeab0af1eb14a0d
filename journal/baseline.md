# The baseline

**A record** of the first sale that ran from end to end, and not a decision.

`3b8ebff` is the first commit at which the on-sale ran from end to end and passed its checker: `--scale 0.05` on 104 processes,
nothing unanswered. Its parts had been measured one by one, but nothing had been tuned against the whole. Waits are the p99 of the
worst 10 seconds, in ms.

| Run | Machine | look | hold | buy | give | Yardsticks |
|---|---|---|---|---|---|---|
| `--subnets 2 --scale 0.25`, seeds 201 to 203 | 32-core EPYC VM, quiet | 151, 117, 97 | 432, 429, 378 | 948, 943, 837 | 1,371, 1,391, 1,311 | **2.78, 2.27, 2.33** |
| the same, 30 s | 32-core Xeon VM, among builds | 115 | 363 | 852 | 1,320 | 1.55 |
| `--scale 0.2`, 20 s | the Xeon, quiet | 87 | 402 | 884 | 1,366 | 3.55 |
| `--scale 0.3`, 20 s | the Xeon, quiet | 746 | 1,355 | 2,096 | 2,904 | 2.44 |
| `--scale 0.4`, seeds 201 to 203 | the EPYC | 34, 34, 20 s | 35, 38, 21 s | 36, 38, 23 s | 38, 39, 24 s | 2.45, 2.15, 2.50 |

**The highest scale that met the first row is 0.2**, of those tried. At 0.4 the machine is full, and the driver itself ran up to 34 s late.

A node's CPU went 54% to the state's thread, 24% to signatures and 21% to the sockets and the core. We had expected signatures to
lead. They came second to [waiting for memory](cache-misses.md).

**Yardsticks do not carry between machines as well as we hoped.** The same commit cost 1.55 on one and 2.3 on another. A yardstick
is arithmetic, measured on one idle core. A replica mostly waits for memory, with every core busy.
