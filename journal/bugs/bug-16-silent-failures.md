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

## Stored types that change

**How it showed.** With two `u64` fields swapped, `tess deploy` said "Upgraded bank", and a certified read gave `balance: 0, debt: 490` for what was `balance: 490, debt: 0`.
With a field added, every call that read it trapped.

**Cause.** `tess deploy` never looked at the old module's interface.

**Fix.** It now reads that module, and refuses if a `#[stored]` item is gone or has changed, unless the new module has an `upgrade` handler or `--force` is given. A field
must keep its name, since a rename cannot be told from a swap. The arguments of timers and the contexts of answer handlers were written by the old module too, and no handler can convert
them, so a change to those always needs `--force`. The manager itself checks nothing, because the interface is optional and no part of the protocol.

**Test.** `stored_types::an_upgrade_that_would_misread_what_was_written_is_refused_unless_it_converts_or_is_forced`. The first case, a cell built with the SDK on four real nodes, is refused too.

**Cost.** An upgrade reads one more module. Scripts that put an unrelated module over a cell, or rename a field, need `--force`.

**Independent attack.** By reading, nothing was found against the rules as stated. The comparison cannot see into a value of type `Raw`, nor into a module that has no interface. A module that
keeps an old `upgrade` handler passes, but the command then prints each change that the handler must convert.
A later attack ran 300 timers that failed in four ways in a full store, some with long panics of characters of several bytes. No node panicked, and the log held only one line, for the last failure.
