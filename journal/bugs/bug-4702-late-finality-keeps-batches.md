# Bug 4702: a downloading node can hold its batches for longer than its story allows

**Open.** Found by playing `the_batches_of_a_download_over_a_thin_link_wait_on_the_disk` with other seeds.

**How it showed.** With seed 1, the wiped node held 7.63 MB of batches, where the story allows 23 s of calls, or 7.59 MB. Seed 2 gave 7.23 MB, and the story's own seed passes. Nothing was lost or late.

**The cause.** A batch lives for 20 s, but for at least 15 s after this node has seen it finalized. After the story's cut, the node's consensus lags on its thin link. If that is by over about 7 s, the sum passes the limit. We did not measure the lag in that run, but one that is made on purpose has the same effect.

**A fix to try.** A downloading node has those batches on its disk, so it needs no 15 s for them. It changes what every lagging node keeps, and there was no time left to run the stories that it could move.

**Test.** `they_do_so_though_the_node_is_late_to_see_them_finalized` is expected to fail. It keeps consensus from the node for 12 s, and three seeds then held 8.9 to 9.3 MB.
A seed alone would not do, since any change of timing gives it another course: seed 1 passes by now, and of seeds 1 to 6 only seed 4 fails, by 12 KB.
