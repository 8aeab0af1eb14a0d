# Bug 4035: a reader without a key filled every node's disk

**How it showed.** A tester retained a height every 6 s, and renewed those, while a tenant rewrote a state of 96 MiB. Disks of eight times the state were full in 40 s.

**The cause.** Old states had a budget on the disk, but only leases obeyed it.

**The fix.** Retained heights obey it too. Of those that cost anything, one that nobody has renewed goes first, and then one of the address with most. So a greedy reader does not end another's long read, as it would if the oldest went.

That was not enough by calculation: the budget was 448 MiB there, and with its garbage would have passed the disk's 768. So it is now also at most a third of the room that the checkpoint leaves ([`disk.space`](bug-4038-a-conversion-filled-the-disk.md)).
In the tester's script at least 284 MiB stayed free.

**The tests** are `the_greediest_reader_loses_heights_while_old_states_take_too_much_of_the_disk` and `old_versions_get_only_a_part_of_a_small_disk`.

**The cost.** None for a call. A long read may have to start again while the whole state is being rewritten several times over, and P34 says so.

## What that left

The exception weakened P34, and even a lone read could be ended for what the pins took. Pins now go first ([4460](bug-4460-large-writes-fill-a-disk.md)), and the last retained height is spared until old states take two thirds of the room.
One height costs at most one state, so it lasts on a disk of six. The test is `one_long_read_lasts_on_a_disk_of_six_times_the_state_however_that_is_rewritten`.

No rule keeps all 16. Heights that are a whole rewrite apart share nothing, so they need 16 states, and the disk has five to spare. A node can end some, stop the writers for two minutes at a stranger's wish, or ask for 18 times the state.
It could also refuse to retain what it might not be able to keep. But it cannot know what will be written, so it would serve about two long reads at a time, even of a state that hardly changes.
`four_long_reads_last_on_a_disk_of_six_times_the_state` is expected to fail.

## Does the test fail without the fix?

Nobody had seen that, so we took out each part in turn.

| Taken out | On a disk of six states | Of three and a half |
|---|---|---|
| Heights end for their cost | passes | a node stops with a full disk |
| The last height is spared | passes | no height lasts |
| Pins go first | passes | no height lasts |
| The last two together | no height lasts | not run |

So the first test did fail without the whole second fix, but guarded no part of it. `one_of_four_long_reads_lasts_on_a_disk_that_has_room_for_no_more` has the smaller disk.
