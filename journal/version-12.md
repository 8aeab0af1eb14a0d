# Version 12 against version 9

**A record** of version 12's runs, and not a decision.

**The question.** Does the sale need half of 34bf4dbb's CPU, with holds of 200 ms and buys of 450? It does not.

`onsale --subnets 4 --scale 0.25 --seconds 20` ran in turn, on a separate 32-core EPYC VM without IFMA, with the quick profile's settings and the seeds 94201 to 94203. The host withheld at most 3 core-seconds from a run.
Every event was answered, and every record passed. Waits are in ms, and are the p99 of the worst window.

| | 34bf4dbb | baea9a0a | Ratio of medians |
|---|---|---|---|
| look | 87, 72, 68 | 42, 42, 40 | 0.58 |
| hold | 517, 403, 407 | 224, 218, 210 | 0.53 |
| buy | 1,035; 823; 823 | 488, 490, 459 | 0.59 |
| replicas' CPU, s | 467, 467, 468 | 307, 304, 300 | 0.65 |
| the driver's CPU, s | 36, 37, 36 | 29, 29, 28 | 0.80 |
| a node's peak memory, MiB | 345 to 349 | 402 to 413 | |
| the driver's lateness | 3 to 4 | 6 to 9 | |

**This shows no saving of CPU since [version 11](version-11.md), whose ratio was 0.63 on another host.** [An earlier build](a-holds-tail.md) used 8% less than version 11 when the two ran in turn. We do not know whether the host or a later change explains the difference.
