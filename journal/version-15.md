# What version 15's fixes cost

**A record** of version 15's runs, and not a decision.

**The question.** Nodes now give freed memory back sooner, copy prefetched leaves, and pace their streams. What do buyers see of that?

0c651ef2 and d47af824 ran in turn, three times each, on a separate 32-core EPYC VM, with the quick profile: `onsale --subnets 4 --scale 0.25 --seconds 15 --seed 61101`.
Waits are in ms, and are the p99 of the worst window. All six sales passed their checker.

| Version | hold | buy | Nodes' cores | Largest node, MiB |
|---|---|---|---|---|
| 14 | 277, 217, 208 | 590, 492, 460 | 16.9, 14.4, 13.6 | 437, 407, 395 |
| 15 | 211, 213, 213 | 468, 472, 467 | 14.3, 14.2, 13.7 | 376, 372, 374 |

A calm sale shows no cost, and takes 8% less memory. The host withheld 35 s of processor time from the sale that gave 277. **No sale with faults was measured.**

## The last checks

These ran on b19c7520's programs, on a shared machine at loads of 10 to 45.

| Check | Result |
|---|---|
| The outside check, all 44 runs | 43 passed. `probes` showed [bug 2250](bugs/bug-2250-a-gateway-never-denied-a-subnet.md), and passes with its fix. That bug came with version 14, and had gone unseen because only parts of the check had been run since |
| 10,000 seeds from 150400000 | 9,995 passed. Three showed [bug 2280](bugs/bug-2280-a-restart-forgot-a-release.md), and pass with its fix. Two show [bug 2281](bugs/bug-2281-a-block-past-the-excuse.md) |
| One subnet that version 13 founded and loaded, with a backup, an export, a bridge's store and a box office with payments in flight | All was whole after the upgrade, after a restore and after a move |
