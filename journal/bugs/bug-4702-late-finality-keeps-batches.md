# Bug 4702: a downloading node can hold its batches for longer than its story allows

**Open.** Found by playing `the_batches_of_a_download_over_a_thin_link_wait_on_the_disk` with other seeds.

**How it showed.** With seed 1, the wiped node held 7.63 MB of batches, where the story allows 23 s of calls, or 7.59 MB. Seed 2 gave 7.23 MB, and the story's own seed passes. Nothing was lost or late.

**The likely cause,** by reading. A batch lives for 20 s, but for at least 15 s after this node has seen it finalized. After the story's cut, the node's consensus lags on its thin link. If that is by over about 7 s, the sum passes the limit. We did not measure the lag.

**A fix to try.** A downloading node has those batches on its disk, so it needs no 15 s for them. It changes what every lagging node keeps, and there was no time left to run the stories that it could move.

**Test.** None is expected to fail, since any change of timing gives seed 1 another course.
