# Bug 4782: a watched query ended in a client that had 64 watches

**Found by** a tester, on real processes, as 4762.

**How it showed.** With the 64 watches that TypeScript allows, a watched query threw `RangeError` once a write led it to other rows.

**Cause.** It began its next subscription without waiting for the last one to end, and so counted twice.

**Fix.** It waits. The way out for a consumer that leaves still does not, since an update may be awaited then.

**Test.** "a watched query that needs other rows keeps its place among 64 watches".

**Cost.** None.
