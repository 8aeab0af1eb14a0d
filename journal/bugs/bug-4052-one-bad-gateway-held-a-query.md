# Bug 4052: one bad gateway held a query, or failed it

**Found by** a tester. A gateway that held each later page for 0.8 s kept a query for over 100 s, and one that refused them failed it.

**Cause.** Queries fetched their pages by their own code, which lacked the rivals and the turns of sources that long reads have.

**Fix.** That part of a long read now takes any work at one height: `ConnectionPool::long_read` in Rust, and `Rivals` in TypeScript. Queries use it, and so have a long read's time limit too.

A rival starts from the rows that the first try started from. With the rows found since, it would fetch them in one go and always seem the faster. In Rust no trial ends while the query computes.

**Tests.** Those of [bug 4014](bug-4014-a-lost-height-failed-a-query.md).

**Cost.** A query of over a second has a rival beside it, which up to doubles its requests and runs.
