# Bug 4240: a backup that succeeded held a chain that a restore had left

**Found by** a tester. A subnet was restored on new machines, and the backup schedule still named an old one that had only been cut off.

**How it showed.** `tess backup` to a new folder exited with 0, and `tess verify` passed. Restoring it gave 5 where 1,005 had been saved.

**Cause.** Rule `backup.complete` compared only heights. The present members were at height 22, and the lost chain's 150 passed. Its certificate was genuine.

**Fix.** The state's height and its time must both lie between what the members show before the copy and what they show after it. Each bound on the time needs f + 1 members, since a liar may show the lost chain's certificates.
A lost state is older than the first bound. If its clocks were ahead, it is later than the second.

| Option | Why not |
|---|---|
| Only wait until the members have reached its height | They get there by themselves |
| Read the present chain's ancestry, as a refresh does | It is exact, but needs a subnet that serves reads, and a backup at an upgrade's stop must succeed |

**Test.** `a_backup_of_a_chain_that_a_restore_has_left_is_no_success`.

**Cost.** One more request to each member. If the whole subnet goes down during the copy, the command now fails after its timeout, though the folder holds a sound state.
A lost state would still pass if its clocks were ahead, and the present chain passed both its height and its time during the one copy.
