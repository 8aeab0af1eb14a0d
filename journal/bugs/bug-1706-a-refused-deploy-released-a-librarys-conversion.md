# Bug 1706: a deploy that the replicas refused still released a library's conversion

**Who found it.** The tester of cells, on real processes, after the fix of [bug 1643](bug-1643-refused-build-forgot-a-library.md).

**How it showed.** A library's new conversion trapped, so the deploy was refused. The corrected conversion was then refused too, as a change to a released one.

**Cause.** Sending a release takes the word `new` off a library's lines. Retracting it only cut the lock back to its old length.

**Fix.** Retracting puts back the lines themselves.

**Test.** `a_refused_release_leaves_a_librarys_conversion_new`.

**Cost.** None.
