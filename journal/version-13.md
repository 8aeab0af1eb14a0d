# Version 13 against version 9, the first version and etcd

**A record** of version 13's runs, and not a decision.

**The question.** Does the sale meet the lines Wait and Cost on one machine, with half of 34bf4dbb's CPU? It does not.

efe6604d ran in turn with the older builds, on a separate 32-core EPYC VM without IFMA. All had the quick profile's settings, and the seeds 61101 to 61103.
**The host withheld up to 11 cores for the middle half hour,** so ratios of medians mean little. Each row gives the cores withheld from it. Sales were short, to fit the time.
Waits are in ms, and are the p99 of the worst window. A *check* is the µs of a signature in a batch, which the older builds do not report.

| Sale | Build | Withheld | Check | look | hold | buy | Nodes' cores | Driver's |
|---|---|---|---|---|---|---|---|---|
| `--subnets 4 --scale 0.25`, 15 s | 34bf4dbb | 0 | | 68 | 470 | 949 | 23.0 | 1.7 |
| | | 7.1 | | 181 | 10,036 | 9,787 | 19.5 | 1.9 |
| | | 7.1 | | 190 | 10,464 | 10,609 | 19.7 | 1.9 |
| | efe6604d | 0.3 | 18.4 | 41 | 210 | 463 | 14.0 | 1.4 |
| | | 7.1 | 21.3 | 53 | 341 | 710 | 15.6 | 1.5 |
| | | 0 | 14.8 | 42 | 217 | 476 | 14.0 | 1.4 |
| that with `--faults chaos`, 35 s | 34bf4dbb | 0 | | 110 | 874 | 1,510 | 23.7 | 1.7 |
| | | 3.8 | | 166 | 8,485 | 8,175 | 21.3 | 1.8 |
| | | 5.9 | | 202 | 23,054 | 22,661 | 20.5 | 2.0 |
| | efe6604d | 0.5 | 14.9 | 55 | 376 | 748 | 15.2 | 1.5 |
| | | 8.8 | 23.6 | 71 | 562 | 1,119 | 15.9 | 1.5 |
| | | 0 | 14.8 | 64 | 348 | 638 | 15.8 | 1.5 |
| that with `--bots`, 10 s | 34bf4dbb | 0 | | 175 | 9,962 | 10,104 | 26.5 | 3.2 |
| | | 5.6 | | 313 | 14,722 | 14,852 | 20.7 | 3.6 |
| | | 0 | | 164 | 11,352 | 11,367 | 24.4 | 3.3 |
| | efe6604d | 10.8 | 16.4 | 131 | 2,057 | 3,497 | 16.0 | 2.9 |
| | | 8.1 | 25.4 | 98 | 2,206 | 3,755 | 16.8 | 3.0 |
| | | 0 | 17.4 | 46 | 354 | 693 | 22.0 | 2.7 |
| that with `--buyers`, 10 s | 34bf4dbb | 0 | | ∞ | ∞ | ∞ | 4.2 | 19.1 |
| | | 2.7 | | ∞ | ∞ | ∞ | 3.7 | 17.6 |
| | | 0 | | ∞ | ∞ | ∞ | 5.7 | 17.7 |
| | efe6604d | 6.4 | 21.1 | ∞ | ∞ | ∞ | 5.9 | 10.5 |
| | | 3.6 | 27.1 | ∞ | ∞ | ∞ | 6.0 | 11.8 |
| | | 0 | 14.8 | 10,772 | 11,903 | 11,077 | 7.1 | 12.7 |
| `--scale 0.6`, 12 s | efe6604d | 6.1 | 23.4 | 1,833 | 8,540 | 10,138 | 20.6 | 3.6 |
| | | 8.0 | 26.1 | 1,712 | 7,193 | 10,305 | 19.4 | 3.5 |
| | | 0.1 | 15.6 | 63 | 1,999 | 3,618 | 21.7 | 3.0 |
| `--scale 1`, 12 s | efe6604d | 7.4 | 20.6 | 3,563 | 20,147 | 21,211 | 19.1 | 5.2 |
| | | 5.3 | 24.6 | 2,745 | 16,558 | 17,530 | 20.2 | 5.3 |
| | | 0.9 | 15.1 | 1,876 | 10,684 | 12,147 | 23.3 | 5.5 |
| that with `--cell-kib 10` | efe6604d | 0.5 | 16.0 | 2,027 | 9,170 | 11,153 | 23.4 | 5.2 |
| `--subnets 2 --scale 0.1`, 10 s | 3b8ebff | 0 | | 55 | 300 | 535 | 11.2 | 0.5 |
| | | 5.0 | | 67 | 337 | 812 | 13.6 | 0.7 |
| | | 0 | | 53 | 297 | 532 | 10.7 | 0.5 |
| | efe6604d | 0.3 | 24.5 | 42 | 208 | 456 | 6.4 | 0.6 |
| | | 0.1 | 22.5 | 41 | 210 | 457 | 6.4 | 0.6 |
| | | 0 | 15.1 | 40 | 195 | 436 | 5.1 | 0.5 |

The calm sale's CPU is 0.61 of version 9's in the undisturbed runs, and 0.71 by the medians, where version 9 was starved. All of efe6604d's 129 catch-ups were in time.

With `--buyers`, 34bf4dbb left 246,110, 313,937 and 200,758 events unanswered, and efe6604d 105,426, 18,799 and none. All other events were answered.

Every record of efe6604d passed. **34bf4dbb's second sale with buyers did not,** with 44 violations. We saw two, each of a call that ran while the one before it had no outcome.
That looks like [bug 500](bugs/bug-500-unheard-outcomes.md), which that build still has, but the record was not kept.

## What is left

These are cores in the third run, by thread.

| | replica | state | verifier | clients | log and checkpoint | driver | idle | Written, MB/s | A write's mean, ms |
|---|---|---|---|---|---|---|---|---|---|
| calm | 6.6 | 3.5 | 1.7 | 1.3 | 0.8 | 1.3 | 16.3 | 123 | 0.2 |
| `chaos`, less what killed nodes had used | 6.7 | 3.4 | 1.7 | 1.2 | 0.6 | 1.5 | 13.9 | 158 | 0.3 |
| `--scale 0.6` | 5.9 | 7.5 | 4.8 | 2.4 | 0.9 | 3.0 | 7.8 | 339 | **17.1** |
| `--scale 1` | 4.7 | 8.1 | 6.2 | 3.7 | 0.9 | 5.6 | 2.1 | 259 | 0.6 |

- **Calm.** Half the machine is idle, so the last 10 to 26 ms are [trips and the wait for a block](a-holds-tail.md). Half of version 9's CPU is 2.5 cores less, and the replica's thread is the largest part.
- **Chaos.** Most seconds have a p99 of 200 to 260 ms. Four of the 18 that we looked at have 350 to 470.
- **Bots.** The row holds when the machine has its cores, and not with a quarter of them withheld.
- **Buyers.** No core is idle. The buyers take 12.7 and the nodes 7.1, which leaves 12 for the gateways and the kernel. We have no profile of those.
- **`--scale 0.6` waits for the disk.** A quarter of the machine is idle, a write takes 10 to 22 ms in all three runs, and the wait grows throughout. That may be why a longer sale of version 12 had seemed to regress.
  Fewer bytes in logs and checkpoints come next. We did not run it with the disks in memory, which would settle that.
- **`--scale 1` lacks CPU here.** A fifth of the state changes little. [With IFMA](one-disk.md) the verifiers take half as much, and that smaller sale gave 1,315 ms.
- **The scrubs** now make at most 2,700 reads a second. Version 12's made 20,000 to 30,000, on another machine.

Overload, one subnet's rows, and buyers with `chaos` were not run.

## etcd

[The benchmarks](../docs/reference/benchmarks.md#against-etcd) have two runs, and there was no time for a third. Our limit of 380 s ended the first before its last step, when the subnet had passed 45,254 calls a second and failed 53,816.
The host was withholding CPU around the second, where the subnet failed 38,054 by 4 ms.

[The drills](drills-of-version-13.md) have a page of their own.
