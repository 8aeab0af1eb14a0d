# Bug 75: chains that were stuck kept all callers of their cell out

The first fix for [bug 39](bug-39-undeserved-busy.md) made it.

**How it showed.** A cell's chains went through a healthy subnet to one that was cut off, and took three quarters of a quota. Calls to that cell which needed no other subnet were
turned away as `Overloaded` in 97 of 100 seconds. The check from outside saw it too, on real processes: a healthy subnet answered no client for 18 s.

**Cause.** A cell near a quota was held back for all its callers, for as long as answers suggested that room would come. Two repairs narrowed which answers counted. But answers to a client's own
long chain still looked like a rush, and held the cell back for as long as that chain went on.

**Fix.** No cell is held back any more. A call is run, and waits or is turned away only if it has itself asked for room that is not there (rules Q6 and Q7).

**Tests.** `a_clients_long_chain_does_not_hold_its_cell_back`, and `once_many_wait_only_the_calls_that_need_that_room_are_turned_away_and_they_keep_their_nonces`. The tests of the earlier repairs remain:
`a_cell_with_stuck_chains_is_not_held_back_anew_by_each_answer`, `stuck_chains_hold_a_cell_back_no_longer_than_a_subnet_that_it_calls_itself` and `a_cell_is_not_held_back_by_answers_to_its_timers_calls_or_those_for_other_cells`. They counted the calls that were turned away,
and now count all that were not served at once, since a call can also be made to wait.

**Cost.** That of bug 39.

**Independent attack.** A client's calls that need no room still wait behind one of its own that does, as nonce order demands, and that had no end: [bug 74](bug-74-calls-that-wait-for-ever.md). Reading found no way in which stuck chains
keep out other callers, but that calls on trial are turned away by a block that has no gas for them, where others are queued.
