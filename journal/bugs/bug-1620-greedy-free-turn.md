# Bug 1620: one free turn could overdraw by thousands of calls

The tester of [bug 1760](bug-1760-callbacks-deadlock.md) suspected it from the code, and a test then showed it. It was not run on real processes.

**How it showed.** Under a quota of 4, a handler that insisted on one call and then sent while there was room sent all of its 1,000.

**Cause.** In a free turn, `has_room` said yes up to the bound of the whole overdraft.

**Fix (rule `waiting.sparing`).** It first says yes to 8 sends. Only a handler that gives up again gets the whole overdraft. Doubling the allowance each time would overdraw less still, but could take a dozen runs.

**Test.** `a_handler_that_takes_all_the_room_there_is_gets_little_in_its_free_turn`.

**Cost.** One more run for a handler that needs over 8 sends without room.

**What is left.** A handler that insists on more than 8 and then takes all there is, and an awaited answer's handler, still meet only the bound of `quota.late-sends`.

**The rest, fixed in version 15.** Every handler's allowance, awaited or not, now grows fourfold with each run, and gas bounds the number of runs ([the design](../overdrafts-that-slow-down.md)). A handler whose runs take over half of a message's gas is bounded only by its own gas.
The test is `an_awaited_handler_that_insists_on_some_calls_and_takes_all_there_are_gets_few_more`.
