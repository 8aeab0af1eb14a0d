# Bug 39: buys got a certified `busy` with no fault anywhere

**How it showed.** On four subnets of four, everyone bought in one section at 60,000 calls a second. Between 10,000 and 86,000 buys were refused
as `busy`, which uses up the nonce and breaks promise P18.

**Cause.** A full quota was taken as proof that a subnet was in trouble. But each source admits calls as fast as it can run them, and one destination has to run those
of all sources, so a quota also fills when a subnet is merely much wanted.

**A first fix, since replaced.** It guessed, before a call had run, whether the call would find room, and turned away all calls to a cell that was near a quota. Each wrong guess was a bug. One
burst could still fill a small quota, stuck chains shut out callers who needed no room ([bug 75](bug-75-held-back-by-stuck-chains.md)), and calls that it had let in overdrew the quota
([bug 71](bug-71-overdrafts-of-calls-in-flight.md)).

**Fix.** Nothing is guessed: the call is run, and so shows which room it needs.

- Rule Q2. `Busy` needs evidence in the state: that very subnet has slices to acknowledge, and no header of its under 5 s old has moved a stream. One function, `want_of_room`, makes the verdict.
- Rule Q6. Without that evidence a client's call is undone and waits, with only its own client's later calls behind it. It holds no room, so it cannot be part of a deadlock.
- Rule Q7. The calls that wait are bounded. Past the bound, a new call is tried before it takes its nonce, and is turned away only if it would have to wait.

A handler that cannot wait, such as a timer's, fails with `OverQuota` instead, which is true. So does a chain that is stopped by full storage, which used to be `Busy` too.

**Tests.** `a_rush_on_one_cell_is_delayed_and_never_busy` and the other rushes of `quotas.rs`, among them `one_burst_that_is_larger_than_a_small_quota_is_never_busy`, which the first fix failed. `waiting.rs` tests the order, the bound, the
turns and the probe. The simulator has `a_rush_on_one_cell_from_three_subnets_is_delayed_and_nobody_is_told_busy`, and the gauntlet's trial `rush` is the trace that first showed the bug.

**Changed tests.** Some tests demanded a `Busy` for which there was no evidence yet, or could be none.

| Test | It demanded | It now demands |
|---|---|---|
| `past_its_quota_a_cell_is_busy_towards_that_subnet_alone`, `cells_that_call_each_other_in_a_circle_never_deadlock` | `Busy` in the first block of a cut | the same, after 6 s of it |
| `buys_for_a_stopped_subnet_wait_while_there_is_room_and_are_then_busy` | `Busy` from a subnet that is back 2 s after the buy | the same, from one that is back after 9 s |
| `later_steps_overdraw_until_the_backstop_stops_new_chains` | `Busy` towards a healthy subnet | that the same call does not run for 30 s, and runs after the repair |
| `new_chains_stop_before_the_storage_overdraft_runs_out` | `Busy` with no fault | `OverQuota`, and that no chain is cut short |
| `no_storm_loses_repeats_or_reorders_anything` | that no call in order is turned away at its end | the same checks, after those that were told to have been sent again |

**Cost.** It changes what a block does, and adds two tables and some fields to the state. A call that waits is run twice, and so is each call on trial. Calls that are turned away now take
room in blocks, where admission used to refuse them. In the first 5 s of an outage a call without room waits, where it was told `busy` at once, and its client's later calls to that cell wait with it.
A subnet that is slow, but under 5 s behind, causes delays and no `busy`. A call waits for 10 minutes if endless chains keep the quota full. Calls of different clients to one cell can overtake each other.
The test kit's `wait` moves the clock on by 10 s if the call has no outcome.

**Independent attack.** It found that a call could be overtaken for ever ([bug 73](bug-73-calls-that-need-two-subnets.md)) or wait for ever ([bug 74](bug-74-calls-that-wait-for-ever.md)). It found no call that ran twice, out of order or with a trace of an undone run, and no room that leaked, in 405 seeds
of `all_chains_end_and_give_their_room_back_whatever_the_operator_does`. That test has two tenants call through each other while quotas change, tenants are suspended and subnets are cut off.

The trial `rush` strikes no subnet, so its "bystanders" are the 240,000 buyers of the rush itself. They are over the target under either rule. In alternate runs on a busy machine, a development build of this rule
gave 310% and 551%, and a release build of the first fix 629% and 436%.
