# What version 14's fixes cost

**A record** of version 14's runs, and not a decision.

**The question.** [Bug 700](bugs/bug-700-replay-reverses-a-call.md) adds a sync to each round and each call. What do buyers see of it, and of the other fixes?

7789a83c and cff64834 ran in turn, three times each, on a separate 32-core EPYC VM, with the quick profile: `onsale --subnets 4 --scale 0.25 --seed 61101`.
Waits are in ms, and are the p99 of the worst window unless they say otherwise. All twelve sales passed their checker and met the first target.

| Sale | Version | hold | buy | Median hold | Nodes' cores |
|---|---|---|---|---|---|
| calm, 15 s | 13 | 222, 318, 211 | 491, 650, 465 | 175, 185, 170 | 14.8, 14.4, 13.3 |
| | 14 | 374, 209, 212 | 758, 460, 472 | 180, 172, 174 | 14.6, 14.2, 14.4 |
| `--faults chaos`, 35 s | 13 | 464, 408, 381 | 949, 750, 753 | 188, 181, 181 | 16.4, 15.1, 15.9 |
| | 14 | 506, 371, 720 | 1,012; 749; 1,301 | 187, 189, 210 | 16.0, 15.3, 14.8 |

**A calm sale shows no cost on this disk.** With chaos, the median of the three p99s rose from 408 to 506, which is outside version 13's range. The host kept the VM waiting for 105 s of processor time during the pair of sales that gave 720,
and for 5 to 48 s during the others. So three runs neither show nor rule out a cost there.

**Again, after the later fixes,** by the same method on another host. The calm sales ran d010173b, and those with chaos f6176888. All twelve passed.

| Sale | Version | hold | buy | Nodes' cores | Largest node, MiB |
|---|---|---|---|---|---|
| calm | 13 | 238, 237, 218 | 518, 525, 480 | 14.4, 14.6, 14.3 | 392, 404, 403 |
| | 14 | 308, 216, 217 | 675, 478, 474 | 15.9, 15.2, 14.8 | 419, 421, 435 |
| chaos | 13 | 464, 356, 369 | 942, 746, 757 | 17.1, 16.6, 16.4 | 492, 506, 509 |
| | 14 | 400, 361, 406 | 886, 773, 806 | 17.2, 16.4, 16.4 | 527, 515, 517 |

The waits overlap. The host withheld 60 s of processor time from the sale that gave 308, 186 s from the 464, and 97 s from the 400. A calm sale takes about 5% more CPU and memory, outside version 13's range. We did not find which fix costs that.

**Slow disks do pay.** With syncs of 0.75 s, up to a tenth of reads are refused ([bug 1324](bugs/bug-1324-header-sync-on-slow-disks.md)).

**Counted in the simulator,** an empty round has three syncs for two, one more poll, and 17 rows read for 12. Two of those look for [a migration](managers-turns.md), and three are for [incarnations](incarnations.md) and draws.

**Not measured:** the bridge, whose store now syncs twice for a commit; a join at the box office, which is now two calls; an import's read-back; and the memory of nodes that no longer share machine code.
Nor were the sizes of modules, or a passkey's gas with the new parser.
