# Bug 16: an upgrade falsified data in silence, and a timer that failed left no trace

## Failures that nobody waits for

**How it showed.** A timer whose handler panicked, ended busy or met a full store was spent, and left no outcome and no line in any log.

**Cause.** A failure is told to whoever waits for it. With an empty way back, it was told to nobody.

**Fix.** It becomes a line in the cell's log (rule I2 of docs/routing.md). That covers timers, the answer handlers of `send`s, and a `send` that named no
handler and failed, which is logged by its sender. Ordinary lines are dropped when storage is full, but a full store is a common cause of these failures. So such
a line takes the room of the cell's oldest lines, and is written even if there are none.

**Tests.** In execution's `lost_work`: `a_timer_that_fails_leaves_a_trace`, `a_timer_that_fails_for_want_of_storage_leaves_a_trace_too`,
`a_send_that_fails_leaves_a_trace_unless_a_handler_is_told` and `an_answer_handler_that_fails_twice_leaves_nothing_but_lines_in_the_log`.

**Cost.** The gas for one row at each such failure. A full tenant can pass its quota by one line, under 600 bytes, for each cell, and its logs may then show only
the newest failure. A refusal is a handler's own choice, and is not logged.
