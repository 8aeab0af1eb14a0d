# Bug 4460: large writes fill a disk that has the room that the manual asks for

It is what is left of [4038](bug-4038-a-conversion-filled-the-disk.md).

**How it showed.** A tester gave four nodes 200 MiB of rows of 30 kB and a memory budget of 64 MiB. Four or eight clients rewrote the rows, at 1.8 MB a call.
Up to three nodes stopped with "No space left on device". A restart without load mostly recovers, but one node with no byte free stopped again. No loss was seen.

| The tester's runs | Nodes that stopped |
|---|---|
| A conversion, with about 1.02 times the room that it asks for | 2, 2, 2, 2 and 1. In one run the disk came to 5.2 times the state |
| The same with 1.1 times | None, but 27 MiB were left |
| No conversion, on 2.2 times the state | 3 |
| The first and third with rows of 1 kB | None |
| Version 16, with 345 MiB free | 3, so it is no regression |

We guessed that the general advice of six times the state would hold, and ran the same script on larger disks. **During a conversion it does not.**
Up to three networks shared four cores, the disks were in memory, and free space was read every 2 s.

| Disk, in states | Converting | Clients | Nodes that stopped | Least free, MiB |
|---|---|---|---|---|
| 6 | no | 8, 8, 8, 32 | None | 432, 476, 132, 90 |
| 6 | yes | 8, 8, 8 | None | 417, 56, 473 |
| 6 | yes | 16, 32 | 2, 2 | 0 |
| 12 | yes | 16, 16, 32 | None | 1,510, 1,323, 787 |
| 1, and the room that is asked for | yes, but not done in 80 s | 0 | None | 264 |

So twelve times held, and at most 8.1 were used. That is a measurement of one size of state, and no bound.

**The cause.** Rule `disk.space` holds execution only once a quarter of the spare room is left. Nothing reserves that quarter for what must still be written.
The store alone shows two ways, with 50 MB of rows, a budget of 16 MiB and blocks of 3.3 MB. Each case had five seeds.

| Disk, in states | Execution | Filled |
|---|---|---|
| 1.7 | waits whenever `is_outrun` says so | 5. With blocks of 0.8 MB also 5, and with 0.25 MB none |
| 1.7 | the same, and no step of cleaning begins during a write | 4 |
| 2.2 | waits whenever `is_outrun` says so | 0 |
| 2.2 | also runs whenever `can_overdraw` allows | 5 |
| 3 | the same | 0 |

1. The hold comes too late, and lets go whenever the cleaner has nothing out or planned. A checkpoint and the cleaner's copies then share less room than they need.
2. `flow.overdraft` passes the hold, because `can_overdraw` looks only at memory.

We did not trace which of them stopped the real nodes. Nor do they explain why garbage grows to several states in the first place.
By reading, a conversion's step goes before the cleaner's in every version, and a survey's figures age while blocks go on.

## The fix

The first plans all began from a bound on a block's writes. None is needed: a block writes to memory, and only a checkpoint takes room. So the order of the writes is what matters, and rule `disk.space` now sets it.

| Change | What filled the disk without it |
|---|---|
| The disk is short once less than three times what is unsaved is free. That calls for a checkpoint | Checkpoints waited for the memory budget, which can be larger than the disk's room |
| While it is short, the cleaner goes first, then one write, and execution waits for both | A checkpoint and the copies shared the last quarter, and the hold let go between rounds |
| Certified states are then saved one by one, oldest first | The blocks that were under way at the hold came to one checkpoint |
| No overdraft, and no extra gas for the long rounds that a hold makes | One block every 2 s, of up to three times the size |
| Pins obey the budget of a third, with the log that is kept for them | Each pin holds a whole state, if that is rewritten in 5 s. **This is why the "garbage" came to several states:** it was live. The log of large calls was kept for 15 to 20 s |
| What has been logged counts as unsaved | Large calls that write little never made the disk short |
| A copy begins only if it fits in half of what is free | The cleaner took the last byte for a moment, which the log then needed |
| A manifest is written for spills | The cleaner may touch only what a manifest names, and a long replay writes none |
| If what is unsaved may not fit, no old state stays, and garbage goes down to a 32nd | The first version of this fix lost two nodes of four in a conversion with 32 clients. A pin's third, an eighth of garbage and a block of 57 MB were more than the spare 114 |

The first and the fifth to the eighth were found by reading. Their gains were not measured one by one.

A conversion that lacked room looked again after 1,000 blocks, which on a short disk took minutes, while the blocks converted nearly all of it themselves. It now also looks again when they have rewritten a 16th.

| Option that was not taken | Why |
|---|---|
| Hold until a block of the largest size would fit | That is 150 MB for each core of the width, so a small disk would be held for good |
| Hold until the newest block is certified | A replay gets no certificates, so it needs a timer. Keeping the certified states in line does the same without |
| Lower the rate of calls | Admission only guesses a call's gas, and timers and chains pass it by |
| Wait, and not stop, if a write does not fit after all | Such a node serves nobody either, and its log still grows. A restart also frees what a stuck write would hold |

**On real processes,** with the tester's script, 200 MiB and 80 s of load, or until the conversion ended. The machine was heavily loaded.

| Disk | Clients | Nodes that stopped | Least free, MiB |
|---|---|---|---|
| 130 MiB free, **before the fix** | 8 | 3 | 0 |
| 1.6 states | 32 | None | 12 |
| 2 states | 96 | None | 18 |
| 2 states, with calls of 14 kB | 64 | None | 5 |
| A conversion, with 1.02 times its room | 4, 32, 32, 96 | None | 57, 222, 45, 64 |
| A conversion, with 0.9 times its room | 32 | None. It stayed paused | 11 |
| A conversion, with 0.7 times its room, before long rounds lost their gas | 96 | 4 | 0 |

**The tests** are in the two files `tight_disks`. The store's two that were expected to fail now pass unchanged. The simulator's four have large blocks, a slow cleaner, large calls and a returning node, and each stops a node without the fix.

**The cost.** None on a disk that is not short, but for a few sums in each block. On 1.6 states the subnet still rewrote about 100 MB a second. A bare quorum certifies nothing while one of its nodes cleans.
A peer finds fewer pins on a short disk, and its lease can end there. After a stop for memory too, a distant subnet gets its extra gas only some blocks later.

## A returning node still stopped

CI showed it once, in `a_node_returns_to_peers_whose_disks_are_short`. The story then passed again, only because other changes had shifted its timing.
With seeds 0 to 47, the returning node stopped in four. Its disk holds three states. We printed the store's figures at each write, and found two causes.

Both begin when the download changes its target. The disk then holds the node's own state and two partial tries, which share almost nothing, since the load rewrites every row.

| Seeds | Cause | Fix |
|---|---|---|
| 2, 6, 19 | The download ended with under 10 MiB free, and its checkpoint left about 50 MiB dead. But the live data is estimated by the largest root, so nothing seemed to have died, and no round was due. Execution went on, and a spill of 15 MiB or more filled the disk | On a short disk, a manifest with fewer partial tries calls for a round, which execution waits for |
| 15 | The target changed twice. Partial tries were kept up to four times the largest, whatever the room | Once less is free than three times what is pending, only the current one is kept |

With the first fix alone, seed 15 still stopped the node. With both, seeds 0 to 199 pass.

We did not give up earlier partial tries as soon as the disk is short. They are what lets a download converge, and most downloads that make the disk short still fit.

**The tests** are the same story with seeds 2 and 15: `a_returning_node_frees_the_state_that_a_snapshot_has_replaced_before_it_executes` and `a_download_gives_up_its_earlier_targets_before_they_fill_the_disk`. Neither cause was tried on real processes.

**The cost.** None on a disk that is not short. On a nearly full one, a download fetches again what only an earlier partial trie had, so under load it may not end until the load eases.

## What is left

The repair of a damaged state kept all its partial tries, since one may have the last copy of a node. Since [4580](bug-4580-a-download-filled-the-disk.md) it does so only while at most f peers offer its target.

A disk that cannot hold the live state and one block's writes still stops its node, and so does one that cannot hold a snapshot beside the state that it replaces.
