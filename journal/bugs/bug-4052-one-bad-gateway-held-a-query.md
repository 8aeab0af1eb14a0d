# Bug 4052: one bad gateway held a query, or failed it

**Found by** a tester. A gateway that held each later page for 0.8 s kept a query for over 100 s, and one that refused them failed it.

**Cause.** Queries fetched their pages by their own code, which lacked the rivals and the turns of sources that long reads have.

**Fix.** That part of a long read now takes any work at one height: `ConnectionPool::long_read` in Rust, and `Rivals` in TypeScript. Queries use it.

A rival starts from the rows that the first try started from. With the rows found since, it would fetch them in one go and always seem the faster. In Rust no trial ends while the query computes.

**A wrong first form.** It gave a query the pool's timeout for all its rounds, and a rival in every second. A bridge that got five queries a second of 150 rounds, at a round trip of 80 ms, then answered 8 of 600 within its 20 s.
So a query has two minutes, as in TypeScript, and rivals that lose to quick pages come ever more rarely.
Some queries then never ended. A height that nobody renews goes after 10 s, just when a rival was on trial, and that rival went on from the first row. A rival that outlives the others now takes over their rows.

**Tests.** Those of [bug 4014](bug-4014-a-lost-height-failed-a-query.md).

**Cost.** A query of over a second has a rival beside it now and then, which repeats its first rounds. In one run each of 150 such queries, on a bridge that they saturated and a busy machine, the median took 37 s and all were answered. Before, it took 25 s, and 8 got a false verdict.
