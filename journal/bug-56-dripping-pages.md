# Bug 56: one liar failed every read of several pages

**How it showed.** A replica sent the smallest pages, each just in time, and refused one when the reader's time was over. `tess read` failed
six times of six, and the TypeScript client after 31 s.

**Cause.** One source holds a whole read, and only single pages had a time limit. The Rust client also took a first page from a replica that it had not
asked, so a liar could win each new try.

**Fix.** A limit on the whole read cannot tell a liar from a slow link, but a second source can. A rival read runs beside a long one, at each source in
turn. It is kept if it is over twice as fast, and otherwise dropped. A read that is under way is never given up for a rival, so a slow link still
gets to the end. The Rust client tries a rival each second, drops answers that it did not ask for, and holds the whole read to its timeout. The TypeScript
client follows [H6](../docs/client-policy.md#hedging), and without a signal stops after two minutes. The driver's buyers had the bug too, for charts of
several pages. They start again elsewhere after 4 s.

A cursor is not covered: its caller turns the pages, and decides when to start again.

**Tests.** `a_long_read_gets_past_one_replica_that_drips_its_pages`, `a_long_read_gets_past_one_replica_that_answers_unasked`,
`a_long_read_gets_past_four_replicas_that_drip_their_pages`, `a_long_read_ends_with_its_timeout_though_each_page_comes_in_time`,
"a long read gets past a gateway that drips its pages" and `a_buyer_gets_past_a_gateway_that_drips_its_pages`.

**Cost.** A read that takes over 1 s in Rust, or 2 s in TypeScript, may fetch about twice the bytes, and a browser may use its other two free dials. In Rust a read
that is honestly longer than the pool's timeout now fails, and needs a longer one.

**Independent attack.** By reading only, and no way for a liar was found. A later page still has a fixed 2 s in Rust, so a client that is further than that from every source cannot finish a long read. It gets an error.
