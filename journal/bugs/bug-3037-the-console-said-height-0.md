# Bug 3037: the console said "height 0" of a subnet that was down

**Found by** a reviewer of the pages.

**Cause.** The median of no answers was 0. The rates were 0 in the same way, and the page said "No cell has run lately" and showed empty backlogs. None of that was known: the subnet may be at work, and only out of the browser's reach.

**Fix.** A figure that no node gives is "–", and the two lists say that no node has answered.

**Not changed.** "0 of 4 serving" with two nodes alive is true. Without a quorum they take no calls and serve no reads, and the table shows them as "behind".

**Tests.** `console-page.test.ts`. Its first test fails without the fix.
