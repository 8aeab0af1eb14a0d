# Bug 800: `tess call` showed `None` as "done"

**Who found it.** The tester of cells, on real processes.

**How it showed.** A booking that replied `None` printed "done".

**Cause.** Both that and the empty tuple are `null` in JSON.

**Fix.** `tess` says "done" only of a reply that has no bytes.

**Tests.** `a_call_shows_what_the_cell_said_and_nothing_else`.

**Cost.** None.
