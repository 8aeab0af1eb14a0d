# Bug 75: chains that were stuck kept all callers of their cell out

The fix for [bug 39](bug-39-undeserved-busy.md) made it.

**How it showed.** A cell's chains went through a healthy subnet to one that was cut off, and took three quarters of a quota. Calls to that cell which needed no other subnet were
turned away as `Overloaded` in 97 of 100 seconds. The check from outside saw it too, on real processes: a healthy subnet answered no client for 18 s.

**Cause.** Rule Q6 held a cell back for 30 s after its last answer. When that ran out, the first call to the healthy subnet was answered, and began another 30 s.

**Fix.** A cell is held back only while its calls move: for 3 s after it last found room, or had an answer while held. A held cell makes no new calls, so those answers are to old ones.
Answers that come after the hold has ended do not bring it back, since they may all be to new calls. But a rush that outlasts an outage never finds room by itself. So an answer does start a new hold once the last has been over
for 10 s, if calls are being refused.

**Tests.** `nor_is_it_held_back_anew_by_each_answer` and `nor_for_longer_than_by_a_subnet_that_it_calls_itself` fail without the fix and pass with it. Two more guard bug 39 against it.
`a_long_rush_beside_stuck_chains_is_delayed_and_never_busy` fails unless a cell's share counts as room, and `a_rush_that_outlasts_an_outage_is_delayed_again_and_not_busy` fails without the new hold.

**Cost.** It changes what a block does. Stuck chains still delay their cell's other callers for 3 s, and for 3 s in every 13 while some of its calls are answered and others refused. A callee that gives
no answer at all for 3 s counts as in trouble, so a rush on it can be told `busy` for the next 10 s. One that answers slowly but steadily still looks like a rush, and slows all callers of the cell to its pace.

**Independent attack.** A held cell does make new calls: for its timers, and for other cells. One such call every 2 s to the healthy subnet kept the hold going for as long as the outage lasted, and 100 of 100 calls that
needed no other subnet were turned away. Now each such call that finds no room cancels one answer, so only the answers beyond them count as movement.
`nor_by_answers_to_its_timers_calls_or_those_that_it_makes_for_other_cells` failed without that and passes with it. On real processes the first case was as before: no call waited over 3.4 s, and 143 and 480 were told `busy` (bug 42), against 153 and 355.
The cost: where those calls alone keep a quota nearly used for 3 s, the cell's clients are let in, and can be told `busy`; waiting would have made no room for them. A client's own chain that calls the healthy subnet without end
still looks like a rush.
