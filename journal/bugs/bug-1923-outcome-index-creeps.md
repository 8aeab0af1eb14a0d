# Bug 1923: the index of outcomes kept growing under a steady load

**Found by** the developer who took over the drill `soak`, in [a node's heap](../age.md#what-grows-block-by-block).

**How it showed.** The index holds the last 90 s of calls, so it should be level after that. Its tables took 32 MiB in minute 7 and 41 in minute 29, and were still doubling one by one.

**Cause.** A removed entry can leave a tombstone. Once those have used up a table's room, it doubles if it is over half full. It was shrunk only when under an eighth full.

**Fix.** The sweep shrinks each table to five quarters of its entries, which is what it holds by the next sweep.

| Room kept after a sweep | Buckets after 1.5 lifetimes of an outcome | After 15 |
|---|---|---|
| four times the entries, as before | 422,912 | 696,320 |
| three halves, our first try | 422,912 | 493,568 |
| **five quarters** | 414,720 | 411,648 |

**Cost.** A table near the limit of its size is rebuilt now and then, which takes about as long as its sweep.

**Test.** `the_tables_stop_growing_under_a_steady_load`.
