# Bug 1243: `tess up` upgraded in place, and kept no copy to go back to

**How it showed.** The tester of the operator's tools upgraded a network of version 13, and found no `data.before-14`.

**Cause.** The copies had been a side effect of writing new folders. [The new design](../local-upgrades.md) writes none, and the test that demanded them was deleted as if it belonged to the old code.

**Fix.** Before any new node starts, each stopped folder is copied without its `stop-at-*`, as in an upgrade by hand. The copy is a draft until it is whole. A run that finds the same copy makes no second one, and none is ever replaced.

**Tests.** `local::a_folder_that_went_back_to_copies_of_its_old_data_is_upgraded_again` is back. `live::the_older_release_runs_on_the_copies_and_what_it_saves_there_is_upgraded_too` runs real nodes on them.

The tester found four more tests of `testing/old-data` deleted or weakened, and they are back too:

| Test | Now |
|---|---|
| `…left_before_its_first_checkpoint` | uses recordings of the real versions 9 and 13, which came to a stop from their logs alone |
| `…killed_while_it_writes…` | kills `tess up` while the older program runs, and at three nodes' copies |
| `each_recorded_folder_has_saved_calls…` | compares every node's checkpoint with the rows that were served, as this release no longer reads old logs to count their calls |
| `…cut_off_between_two_renames…` | has two folders in place, and one between its two moves |

**Cost.** The time and the room for a copy of each data folder. Without the room, or if a file cannot be read, `tess up` says so and starts no new node.

**Considered.** Hard links are free, but the new node writes to its state's files in place. Copying before the older program runs would keep a folder that lacks the votes which it then casts.

**Wrong at first.** The first copies lacked `owner.json`, which a `Disk` does not list. The tester's script passed, and the two tests that go back failed.
