# Bug 799: a cell's panic controlled its caller's terminal

**Who found it.** The tester of cells, on real processes.

**How it showed.** A panic's text erased "failed" from the line, and wrote "done".

**Cause.** Only `tess logs` and the lists replaced control characters.

**Fix.** Every result, remark and error that `tess` prints for people has them replaced, since a deploy and a trace quote panics too.

**Tests.** `a_call_shows_what_the_cell_said_and_nothing_else`.

**Cost.** None.
