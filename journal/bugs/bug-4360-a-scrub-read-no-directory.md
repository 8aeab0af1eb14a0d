# Bug 4360: a scrub read no segment's directory

**How it showed.** A reviewer found it by reading, and [the store's page](../pages-and-twigs.md) had admitted it. One rotten copy was never noticed, and a second would lose the whole checkpoint at the next start.

**The fix.** Each step of a scrub may compare one segment's two copies with the one in memory, so that each has its turn about once in a pass. A damaged one starts a round of cleaning, which writes that segment again.
Mending the copy in place would be cheaper, but it shares a sector with live records.

**The test** is `a_segment_with_a_rotten_directory_is_written_again_after_a_scrub`. **The cost** is 24 bytes read for each run, in each pass.
