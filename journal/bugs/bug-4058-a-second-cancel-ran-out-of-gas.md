# Bug 4058: a second `cancel` ran out of gas

**Found by** a tester, with 510 orders of 20 admitted tickets.

**Cause.** The sweep took 500 orders whatever their size, and a step that failed set no next timer.

**Fix.** The SDK has a driver, `Pace`. A small timer sets each step and then itself, and halves the step while the stored position stands still. The sweep also counts tickets, and writes no order that it has not changed.

| Other option | Why not |
|---|---|
| A better constant | Rows cost more in a deep or cold store, and a cell cannot read its gas. This was the third count |
| One timer that alternates | A step that fails changes nothing, so it could not tell that it had been tried |

**Tests.** `a_second_cancellation_gets_past_large_orders_that_have_nothing_due`, and the kit's `paces`.

**Cost.** A second, small message for each step. The timer's arguments changed, so an upgrade waits for a sweep to end.
