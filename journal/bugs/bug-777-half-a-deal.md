# Bug 777: money was taken, and the client heard "nothing changed"

**Who found it.** The tester of cells, on real processes.

**How it showed.** A shop forwarded to a bank, which took 100 pence. The shop's answer handler then sent a receipt towards a subnet that was down, found no room and ended as busy. It was undone and never ran again.
The client was told "nothing changed; try later". A misspelt `Then::new` likewise gave "the cell has no such method" after the bank had committed.

**Causes.** There were four.
1. Only an answer handler's *forward* was exempt from the quota of calls. Its `send` was not, and a suspension or a full store refused it too.
2. The second run with `Unreadable` followed only a trap or a want of gas.
3. Nothing checked a handler's name until the answer came.
4. A failure did not say whether a step had committed before it. So a calling cell would also have refunded a deal that stood.

**Fix.** In the same order: rule `quota.late-sends` ([the design](../late-sends.md)); a second run after any failure; rule `messages.handlers`; and the failure `Unfinished` ([the design](../unfinished-calls.md)).

**Tests.** `late_sends.rs` of the execution tests, `a_call_that_names_a_missing_answer_handler_is_not_sent`, and those of [bug 828](bug-828-bridge-said-422.md).

Three tests asserted the old behaviour, and changed. `an_answer_handler_that_traps_still_answers` and `a_context_is_not_given_to_an_answer_handler_that_takes_another_type` now expect `Unfinished`.
`a_step_that_cannot_wait_is_not_busy_for_a_healthy_subnet_either` expected a quota to fail an answer handler, which is this bug. It now makes the same check on a call from a cell, which still cannot wait.

**Cost.** One message may run its handler four times, not two. A tenant may overdraw its calls in flight further, and a suspended tenant's later steps may send.
A deployed module that names a missing answer handler in a `send` now traps, where it used to lose the answer.

**What is left.** The overdraft has a bound, past which a handler still fails, as `Unfinished`. Verdicts that were given before version 14 do not say whether a step had committed.

**The rest, fixed in version 15.** An awaited handler now waits at that bound ([the design](../overdrafts-that-slow-down.md)). `handlers_that_send_without_end_meet_a_bound` demanded the `Unfinished`.
`awaited_handlers_wait_at_the_ceiling_and_lose_no_send` tells the same story, and demands the exact count at which it stops, and then a reply and every send.
