# Bug 4053: callers' names stopped an index's build for good

**Found by** a tester, with 1,200 chosen names of up to 35 characters.

**How it showed.** The build's timer ran out of gas, nothing set it again, and every read of the index failed.

**Cause.** A step took 800 rows, which was thought to be under half of a message's gas. But each level of the store past 24 costs 260 more for a row, and callers choose the keys.

**Fix.** A `Pace` drives builds and drops, so a step that fails is tried again with half the rows. `build`, which has one try within an upgrade, also stops at 8 KiB of keys, which at eight levels a byte is at most 13 million gas.
A row that can have no entry no longer traps: the build logs it and waits there, so it fails no upgrade, and goes on by itself once the row has gone.

`Pace` needs storage for two timers, which would have kept a full tenant from dropping an index. So for a dropped index that timer first deletes the last eight entries. To delete the first ones would have moved the position, and hidden a step that failed.

**Tests.** `names_that_lie_deep_stop_neither_an_upgrade_nor_a_build_nor_a_drop`, and `a_row_that_cannot_be_indexed_fails_no_upgrade_and_the_build_goes_on_once_it_has_gone`.

**Cost.** One more message for each step. A build that waits at a row runs two messages a minute. Several calls of `build` in one upgrade can still pass its gas on the deepest keys. That upgrade is refused, and passes without those calls.
