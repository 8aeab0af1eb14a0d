# Bug 271: one fast clock that went round a distant subnet moved block time by a day

**How it showed.** An independent attempt to break the fix of [bug 190](bug-190-clocks-of-absent-nodes.md) gave four nodes, 150 to 1,500 ms apart, one fast clock in turn. Only one clock was ever wrong, and block time jumped by a day.

**Cause.** Rule `time.at-once` guarded only a node's leaving its own clock. A node whose own clock jumped still held its peers' readings from their turns, found the median near its own clock, and took no further care.
Also, a heartbeat from far away only bounds a clock, and a node corrected what it believed as little as it could. So a distant clock that had been set right was believed to be still ahead by up to half a round trip.

**Fix.** After its own clock jumps ahead, a node keeps to the time that it had until half of the clocks, its own included, are shown to have been ahead at one moment. A peer's clock that has jumped is again taken to be right, as far as its heartbeat allows.

**Tests.** The simulator's `one_fast_clock_that_goes_round_a_distant_subnet_does_not_move_block_time`, and `distant_clocks_that_have_been_set_right_leave_no_error_behind`.
