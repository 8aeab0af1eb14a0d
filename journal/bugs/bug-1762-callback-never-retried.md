# Bug 1762: a callback went on waiting for a dead subnet that it no longer needed

A tester of the fix for [bug 1501](bug-1501-callbacks-dropped.md) found it on real processes.

**How it showed.** In an outage, the owner pointed a cell at a healthy mailer, and then deployed a module that mails nothing. Its draws were not answered until the outage ended.

**Cause.** Deferred callbacks were retried now and then, and after an upgrade. Waiting ones were judged only by the need that they had once had.

**Fix (rule `waiting.retry`).** Both retries are back, and neither overdraws. The running time says whose turn it is, so that needs no row. Clearing needs at an upgrade would have rewritten any number of rows in one message, so each place notes its module instead.

**Tests.** `a_callback_that_no_longer_needs_a_dead_subnet_is_retried` and `a_callback_is_retried_as_soon_as_its_cell_is_upgraded`.

**Cost.** Every 5 s, one wasted run for each such tenant, and a pass over each sender's first waiting message. Four bytes in each waiting message's row, which version 14's migration pads.
