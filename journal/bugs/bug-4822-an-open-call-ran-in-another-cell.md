# Bug 4822: an open call ran in whatever cell had its number

**Found by** a tester. A paid order was pending at a restore, and the owner gave its cell's number to another cell, by forgetting `--nth`. The bridge logged that the calls were kept, sent the open one all the same, and it was charged again.

**Cause.** The fix of [bug 4622](bug-4622-a-far-bridge-sent-one-call-at-a-time.md) deleted the comparison of identities, and its two tests lost that case. We had reasoned that no number is given out twice, though an owner can still do it.

**Fix.** The reading that [comes before an open call is sent again](bug-4826-an-open-call-ran-on-an-older-release.md) has the cell's identity. A call for another cell is kept as a lost one.

**Tests.** The two `an_open_call_does_not_run_in_a_cell_that_has_taken_its_number…`, which swap the numbers again.

**Cost.** That of bug 4826. A bridge with `keep_calls = false` checks nothing.
