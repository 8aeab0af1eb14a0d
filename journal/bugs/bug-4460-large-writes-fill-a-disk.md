# Bug 4460: large writes fill a disk that has the room that the manual asks for (open)

It is what is left of [4038](bug-4038-a-conversion-filled-the-disk.md). It was found too late to measure a change of the store, so no fix has been tried.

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

| Option | What to weigh |
|---|---|
| No overdraft while the disk is short | It is small, and ends the second way. A bare quorum then certifies nothing while one of its nodes cleans |
| Hold when the free room is less than what is unsaved, a block, a step's copies and the log | It goes to the cause. It needs a bound on a block's writes, and must not hold for good |
| Keep holding between rounds, and begin one at once | The same danger, on a disk that no cleaning can relieve |
| No cleaning during a write | Not enough alone, as the table shows |
| The cleaner goes before a conversion while there is an excess | The conversion may then never end under load, which is why it goes first |

**The tests** are in `tight_disks`, and both are expected to fail: `large_writes_do_not_fill_a_disk_that_has_room_for_the_state_and_a_checkpoint` and
`an_overdraft_does_not_fill_a_disk_of_over_twice_the_state`. They use no clock. Neither has a conversion.
