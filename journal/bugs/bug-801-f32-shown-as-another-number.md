# Bug 801: an `f32` of 19.99 was shown as 19.989999771118164

**Who found it.** The tester of cells, on real processes.

**How it showed.** In the replies and reads of `tess`. The stored bits were right.

**Cause.** The value was widened to an `f64`, and printed with the digits of that.

**Fix.** It is given as the shortest decimal that reads back as the same `f32`.

**Tests.** `a_call_shows_what_the_cell_said_and_nothing_else`.

**Cost.** None. TypeScript still gives the exact value, as a `Float32Array` does.
