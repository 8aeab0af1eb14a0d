# Bug 701: after a wide turn, a restarted node computed other roots than its peers

**Who found it.** The tester of the core. One tenant's calls caused it, at width 2.

**How it showed.** 2,800 cells each sent a call that failed, near the quota of storage. A node that restarted afterwards differed from its peers, and did not serve.

**Cause.** Each group has a router of its own, and `join` took back only the fields that groups were meant to change. Groups were not meant to hold messages. But failures were logged outside the grant ([bug 797](bug-797-groups-log-past-the-quota.md)),
which spent the overdraft inside a group. The held rows stayed in the state, and their index was dropped. A restart built it again.

**Fix.** A group no longer logs past its grant, so it cannot spend the overdraft. `join` merges that index all the same. It now names every field of the context, the router, the counters and the tenant's usage, so a new field does not compile until
someone has decided what becomes of it. Test builds assert that the parts which groups must leave alone are empty.

**Tests.** `routers::` in the tests of execution. With the failpoint `RouterCompared`, each block ends by comparing its router with one loaded from the state. Random stories do that at widths 1 to 8, near each quota.
The tests already had a twin that reloads before each block, but that shows a difference only once it changes a result, and their cell always names an answer handler.

The comparison found two harmless differences: maps with entries of zero that a load would not make. Those of waiting calls are now removed, since the code told an absent entry from a zero one.

**A wrong guess.** Our first test had 80 cells log 60 lines each, and passed without the fix. Past the quota a line replaces its cell's oldest, so it takes about 2,000 cells in one group.

**Cost.** None beyond that of bug 797.
