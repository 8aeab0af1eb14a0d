# Bug 3640: a large map could not be read

**How we knew.** [Timing each command](../promise-check.md#each-command-on-a-small-and-a-large-input), `tess read` of a map of a million rows ended after 20 s with "no replica sent all the pages in that time. Try again later".
It had used 1 s of CPU, and trying again could not help. `tess export` read the same rows in 2 s.

**The cause.** A page tells only where the next begins, so `read_cell` took a round trip for each 128 KiB. At 30 ms that is under 4 MB a second, and a read has one timeout for all its pages.

| Option | |
|---|---|
| Let the timeout begin again with each page | A liar could then drip pages for ever, and it would be no faster |
| Have `tess read` use the export's `Scan` | The bridge and Rust programs would keep the fault, and the command would need its own copy of rule `reads.never-overtaken` |
| **`read_cell` hands the rest of a range to `Scan`, once it has four pages** | Rivals, catching up and the timeout stay as they are. Short reads make no request that finds nothing |

| At a round trip of 30 ms, one run each, in seconds | Before | After |
|---|---|---|
| 1,000,000 rows of 100 bytes | fails at 20.4 | 4.2 |
| 200,000 rows, from replicas; backwards | 6.9; 6.8 | 1.3; 1.3 |
| the same through a gateway | 7.0; 7.1 | 2.8; 2.4 |
| 8,923 rows | 0.62 | 0.63 |

The outputs of the last three rows were the same, byte for byte. "After" had the tests' profile, and "before" the quick one.
While a bridge read the 200,000 rows in 1.3 s, its slowest read of one row took 0.23 s.

A scan has no order, so it cannot stop at a limit. A read with one takes the `Walk` of queries instead, which has moved to the client for that.

**What is left.** A cursor, and a read in TypeScript, still take a round trip for each page.

The test is `a_read_of_many_pages_asks_for_them_side_by_side_and_keeps_their_order`.
