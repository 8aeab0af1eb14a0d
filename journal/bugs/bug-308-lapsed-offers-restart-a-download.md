# Bug 308: on a thin link a download began again when its offers lapsed

**How it showed.** A story of a wiped node on links of 16 Mbit/s passed its limit on batches in memory by 1%, and was first put aside for a larger state on faster links. An independent reader objected, and we traced it.

**Two causes.**

- Batches were swept every 2.5 s, so a node held up to 22.5 s of them. On a thin link they also arrive up to a second late, and then in a burst. They are now swept every 1.25 s.
- With that limit out of the way, the node never served. After 40 s, with 40 of 56 MB fetched, its peers' offers waited behind pieces for over a second and lapsed. With no snapshot that f + 1 offered,
  rule J4 gave one peer a turn, and took that peer's *newest* snapshot, though it still offered the one under way. Every row had changed since, so the download began again.

**Fix.** In a peer's turn the download goes on if that peer offers it. An honest peer's turn is still spent on a snapshot that it has, which is all that the turns are for.

**Test.** `the_batches_of_a_download_over_a_thin_link_wait_on_the_disk` is the story that was put aside, with its limits.
