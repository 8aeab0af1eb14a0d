# Bug 810: an export through a gateway missed calls that were saved before it began

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** The gateway's nearest replica had just been cut off. The copy had 500 where 600 was saved.

**Cause.** The export trusted the newest certificate that it was shown, and never looked at its time.

**Fix.** Each cut's certified time must be 2 s past the command's start, and 4 s past every first reading. See [the decision on cuts](../moves-export-cut.md).

**Test.** `an_export_has_all_that_ran_until_2_s_of_block_time_after_its_start`.

**Cost.** An export takes about 4 s longer, and fails if its machine's clock is ahead by more than the timeout.

**What remains.** A clock that is behind, together with a source that is more than 2 s stale throughout the wait, can still hide a call.

## Without the clock

If the exporter's key is the owner's, it now begins with a `barrier` on each subnet. The call has a new salt, so no old state has its outcome, and every later reading is at least that new. The test, `an_owners_export_comes_after_a_call_of_its_own_and_a_strangers_makes_none`, shows the call. It does not stage a slow clock.

For an exporter that cannot call, no fix is possible through a gateway. If clock and source are both behind by the same span, all that it sees is what a sound export saw that long ago. That leaves other keys, folders that are read-only, and suspended tenants. The last lose a call only if they have been resumed since the state that is shown.

It costs one call for each subnet, which the tenant's usage counts.

`--while-running` skips the call while another command keeps the key: see [bug 1782](bug-1782-export-waits-for-the-owners-key.md).

## Without the clock or a key

Every exporter can now [ask for the time](../time-call.md). Each cut is at or above an answer whose salt was drawn after all the first readings had come. That replaces the barrier, the machine's date, and the 4 s by which cuts of different subnets were ordered, so an export no longer rests on the nodes' clocks either.

**Tests.** `no_command_shows_a_replayed_state_though_the_date_is_set_back` exports without a key through a source that replays an earlier export. `a_date_that_is_an_hour_ahead_neither_marks_a_read_nor_stops_an_export` covers the former cost.
