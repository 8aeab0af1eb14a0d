# Bug 4008: a gateway's read missed the call that it had just confirmed

**Found by** two testers, with one node 60 ms late. 4 to 7% of reads that named no height were below the outcome just given.

**Cause.** A reader's floor has three parts, and only the cache knew them all. A read that joined or started a fetch was held to its own `height_min` alone.

**Fix.** `Cache::floor` is computed once, as the read starts, and is kept in the reader. The first page of a retained height had the same gap, and gets the same floor.

**Test.** `a_fetch_serves_nobody_below_their_own_call_or_a_height_that_has_long_been_known`.

**Cost.** A read that misses the cache makes one more lookup. One that joins too old a fetch waits for another.
