# Bug 4047: after a burst of long reads, a pool served no such read again

**Found by** a tester. After 20,000 looks at a map of 165 KB, 18,000 still waited 135 s later, and the nodes had sent 77 GB where 3.4 would do. A bridge answered only 503.

**Cause.** All reads began at once, so each second page waited at its replica behind thousands of first pages, and its attempt was given up. Each read also started a rival every second, which no budget counted, and whose request was hedged until the read's deadline.

**Fix.** Rule `paging.places`: a long read waits for one of 8 to 256 places, whose number follows whether reads are gaining. Rivals have a quarter as many of their own, and a rival's first request ends with its trial.
The budget for repeats now prices a read by the size of recent answers. The bridge reads through a stand-in for its client, since with one client for all, each answer had the slower reads made again.

On four busy cores, the same 20,000 looks are now all answered within 30 s, with 4.1 GB of proofs. The bridge answers every read of its burst.

**Test.** `a_burst_of_long_reads_is_served_with_few_pages_in_vain`.

**Cost.** A long read takes a semaphore and two locks. A plain read updates one average.

| Option | Why not |
|---|---|
| A fixed number of places | 256 pages take 26 s on a link of 10 Mbit/s, which loses their heights. 16 would serve about 50 reads a second anywhere |
| Rivals take the same places | The reads at a slow source would come to hold them all, and no rival could free them |
| Replicas drop old requests | The pool would still have sent them, and would send them again |
| A token to cancel each read | A short deadline ends a rival's request as well, and adds nothing to a plain read |
