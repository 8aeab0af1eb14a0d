# Bug 1160: a tab that closed could leave a lower height behind

**Found by** a reviewer of the recorded bugs, by reading.

**How it showed.** Two tabs write a height at once, the lower lands last, and the other tab closes before it has put that right. Reads in the open tab can then go back.

**Cause.** `localStorage` has no atomic maximum.

**Fix.** `browserStore()` also keeps each height in the name of an empty item. A tab removes only those below one that it has written, so no order of writes loses the highest.

**Test.** `a browser's store keeps a height ...` in the storefront's `liars.test.ts`. It makes the late write itself; the real race was not reproduced.

**Cost, and what else was considered.** Each look at a height lists the names in `localStorage`; not measured. Telling other tabs by a message was considered, but leaves the case in which both close.
