# What version 20's fixes cost

3edafb86 (version 19) and cac06760 played a quarter of the launch in turn on a quiet machine, with the seeds 20201 to 20203: `onsale --subnets 4 --scale 0.25`, for 12 s when calm and for 35 s with `--faults chaos`. Every record passed. Waits are the worst window's p99, in ms.

| | Holds | Buys | Gifts |
|---|---|---|---|
| Calm, version 19 | 210, 174, 177 | 504, 416, 424 | 673, 641, 661 |
| Calm, version 20 | 171, 178, 176 | 419, 420, 429 | 640, 643, 662 |
| Chaos, version 19 | 321, 319, 298 | 632, 584, 599 | 916, 851, 893 |
| Chaos, version 20 | 302, 300, 340 | **659, 638, 818** | 929, 930, **1,237** |

A calm sale costs no more. **With chaos, buys were slower in all three pairs,** by 4%, 9% and 37%. The host withheld 107 s of CPU from the last run, and under 3 s from each other one.
[The fix of bug 700](checking-a-replay.md) adds a trip while a subnet has only n - f sound nodes, which would fit. We did not measure it alone.

The simulator passed 6,515 new seeds from 200110000 at cac06760, and failed none. We stopped it there, short of the 10,000 that a change of certification needs. The signer's whole model was not run.
