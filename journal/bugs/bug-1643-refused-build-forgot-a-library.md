# Bug 1643: a library could drop a conversion that a build had asked for

**Who found it.** It was one of four limits in the pages of [bug 257](bug-257-conversions-were-lost.md), [bug 276](bug-276-a-library-drops-a-conversion.md) and [an outsider's test](../upgrades-tried.md). Three were tried again on real processes.

| Limit | Result |
|---|---|
| `same_as` is trusted | Not for a crate's own conversion. A false one was refused, since the two copies gave other results. |
| A build without `tess` has no lock | Not run. The kit now [reads the lock](bug-784-old-conversion-changed-unseen.md), with the code that `tess` uses. A program that calls `tess-build` itself does not. |
| Without the lock, a dropped conversion is skipped | A missing lock was refused. With the folder `conversions` deleted too, a cell read 5 for 500. That crate is then the same, byte for byte, as one that never had the conversion, and the network had never seen it, so no program could tell. |
| A refused build writes no library's lock | It still gave 5 for 500. This is the bug. |

**How it showed.** `tess deploy` asked for a caller of a library's `pence`. The library then dropped `pence`, and the next deploy took the cell on without it.

**Cause.** Libraries' locks were written only with a release.

**Fix.** A refused build adds the library's lines, marked `new`. Its code may then still change, but to drop it one must delete its line. Ordinary lines were rejected: every caller begins with such a refusal, so any later edit of the library would have made it `unknown`.

**Test.** `a_library_cannot_drop_a_conversion_that_a_refused_build_has_asked_for`.

**Cost.** To withdraw such a draft takes an edit of the lock. `tess dev` and the kit write nothing.
