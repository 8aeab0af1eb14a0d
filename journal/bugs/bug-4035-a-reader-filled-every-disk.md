# Bug 4035: a reader without a key filled every node's disk

**How it showed.** A tester retained a height every 6 s, and renewed those, while a tenant rewrote a state of 96 MiB. Disks of eight times the state were full in 40 s.

**The cause.** Old states had a budget on the disk, but only leases obeyed it.

**The fix.** Retained heights obey it too. Of those that cost anything, one that nobody has renewed goes first, and then one of the address with most. So a greedy reader does not end another's long read, as it would if the oldest went.

That was not enough by calculation: the budget was 448 MiB there, and with its garbage would have passed the disk's 768. So it is now also at most a third of the room that the checkpoint leaves ([`disk.space`](bug-4038-a-conversion-filled-the-disk.md)).
In the tester's script at least 284 MiB stayed free.

**The tests** are `the_greediest_reader_loses_heights_while_old_states_take_too_much_of_the_disk` and `old_versions_get_only_a_part_of_a_small_disk`.

**The cost.** None for a call. A long read may have to start again while the whole state is being rewritten several times over, and P34 says so.
