# Bug 56: one liar failed every read of several pages

**How it showed.** A replica sent the smallest pages, each just in time, and refused one when the reader's time was over. `tess read` failed
six times of six, and the TypeScript client after 31 s.

**Cause.** One source holds a whole read, and only single pages had a time limit. The Rust client also took a first page from a replica that it had not
asked, so a liar could win each new try.

**Fix.** A limit on the whole read cannot tell a liar from a slow link, but a second source can. A rival read runs beside a long one, at each source in
turn. It is kept if it is over twice as fast, and otherwise dropped. A read that is under way is never given up for a rival, so a slow link still
gets to the end. The Rust client tries a rival each second, drops answers that it did not ask for, and holds the whole read to its timeout. The TypeScript
client follows [H6](../../docs/design/client-policy.md#hedging), and without a signal stops after two minutes. The driver's buyers had the bug too, for charts of
several pages. They start again elsewhere after 4 s.

A cursor is not covered: its caller turns the pages, and decides when to start again.

**Tests.** `a_long_read_gets_past_one_replica_that_drips_its_pages`, `a_long_read_gets_past_one_replica_that_answers_unasked`,
`a_long_read_gets_past_four_replicas_that_drip_their_pages`, `a_long_read_ends_with_its_timeout_though_each_page_comes_in_time`,
"a long read gets past a gateway that drips its pages" and `a_buyer_gets_past_a_gateway_that_drips_its_pages`.

**Cost.** A read that takes over 1 s in Rust, or 2 s in TypeScript, may fetch about twice the bytes, and a browser may use its other two free dials. In Rust a read
that is honestly longer than the pool's timeout now fails, and needs a longer one.

**Independent attack.** By reading only, and no way for a liar was found. A later page still has a fixed 2 s in Rust, so a client that is further than that from every source cannot finish a long read. It gets an error.

## A later page's fixed 2 s

**Fix** (rule `paging.patience`). A later page has twice as long as the first page of its height took. That one is hedged, so a liar cannot stretch it much beyond an honest source's time. The least is still 2 s.
The most is the 10 s for which a replica keeps the height. A read whose link slows down midway starts again, and measures anew.

Waiting until the deadline, as a gateway does, would have removed the rule. But a cursor, `tess export` and the reads of usage learn only from this limit that their source has fallen silent. The pool's usual estimate
of a read's wait moves by a 128th for each answer, which is too slow for one command.

**Test.** `a_later_page_has_more_time_only_if_the_first_was_slow`, with replicas 2 and 7 s away. Without the fix it gets `HeightExpired`.

**Cost.** After a slow first page, a silent source is noticed in up to 10 s. A rival's trial is still 1 s, so by reading, a rival that is further away than that never wins.
