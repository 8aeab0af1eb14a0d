# Bug 192: a cell's own cheap calls let 32 costly calls of a rival go ahead of its users

**How it showed.** A tester of the core found it, on real processes with no fault. A rival flooded one cell of a busy tenant with costly calls. After a burst of 40 cheap calls by that cell's users,
the next user waited 23 s, against 1.4 s without the burst. It explains the failures of the outside check's run `costly`.

**Cause.** Rule I5 lets as many of another tenant's messages into an inbox as are expected to take a 64th of a block. That expectation was the average of all the cell's messages, so each cheap one of its own took an eighth off it.

**Fix.** Once a cell has run another tenant's message, its own can only raise that estimate. Its users also overtake the rival's calls now (rule I8, [bug 114](bug-114-anothers-answers-close-a-cell.md)),
and with that rule alone the tester's case waited 0.7 s.

**Test.** `a_cells_own_cheap_calls_let_no_more_of_a_rivals_costly_ones_into_its_inbox` found 32 there without the fix.

**Cost.** It changes what a block does. After costly messages, another tenant's cheap ones get few places until some dozens of them have run.

**Independent attack.** A tester who did not write the fix attacked it on real processes, and it held. The outside check's run `costly` now passes, even on an overloaded machine.

**What is left.** The rival can still lower the estimate with cheap calls of its own. Its next 32 then go ahead of a *third tenant's* calls to that cell, whatever they cost.
`nor_do_the_rivals_own_cheap_calls_put_its_costly_ones_ahead_of_a_third_tenants` is expected to fail. No estimate can end that, since a message's cost is not known until it has run.
The other tenants would have to take turns at the cell by the gas that each has used, which has not been built.

**Closed.** They [now take turns by gas](../inbox-turns.md), and that test passes as `a_rivals_cheap_calls_do_not_put_its_costly_ones_ahead_of_a_third_tenants`.
