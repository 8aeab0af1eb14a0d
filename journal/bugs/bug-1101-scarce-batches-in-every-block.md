# Bug 1101: liars had every maker in turn serve four megabytes, and calls waited a second

**Who found it.** The simulator's `liars_cause_no_flood_by_sending_the_largest_batches_faster_than_blocks_take_them`, once [bug 700](bug-700-replay-reverses-a-call.md)'s sync had shifted its course.

**How it showed.** The p99 was 1,080 ms on seed 1, against a limit of 1 s. Other seeds were near the limit, with or without that sync.

**Cause.** Four liars show batches of a megabyte to five honest nodes. With the liars' own acknowledgements that is a quorum, so a maker names one, and must send it to the other four, whose votes it needs.
That fills its link for 70 ms. Its votes, shares and clients' batches wait behind the copies, and so do those of any peer that is asked as well. The liars begin with no debt, so four blocks running each named such a batch.
Those rounds took 160 to 200 ms each, the links never emptied, and the slowest calls got in only with the fifth or sixth block.

**Fix (rule `batches.scarce`).** After a block with an oversized batch that some voter had not acknowledged, a maker names no other such batch. The order among authors is unchanged.

| Option | p99 in ms | Seeds | |
|---|---|---|---|
| Before | 830 to 1,080 | 6 | |
| A. Ask only the maker at first, even if it is a suspect | 840 to 1,060 | 6 | Our first guess. It ends most needless copies, and gains nothing |
| B. Allow a fetch 131 ms more than a timeout, in place of 65 | 800 to 830 | 6 | Makers seem late less often. But each liar that refuses a fetch, and each lost answer, costs 65 ms more |
| A and B | 770 to 850 | 6 | |
| C. No oversized batch after any other | 630 to 770 | 6 | It would also halve the rate of honest large batches that everybody holds |
| **D. The same, only for batches that a voter lacks** | 630 to 770 | 12 | Chosen |
| B and D | 540 to 650 | 12 | Not chosen, since B's cost falls on ordinary faults too |

We did not build charging an author for each node that lacks its batch. Liars could then cut an honest author's share to a fifth, by acknowledging nothing.

**Tests.** The simulator's test, unchanged, and `large_batches_that_voters_lack_are_not_named_in_two_blocks_running`.

**Cost.** While a node votes but does not acknowledge, peers' batches that are larger than a share go into every other block at most. Smaller batches and a maker's own are not affected, and a node that is down does not count.
