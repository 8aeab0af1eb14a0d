# Bug 3072: charges stayed with a webhook's old address

**How it showed.** A provider's name moved, and its old server answered 503 on connections that were open. Each repeat kept one alive, and in 600 s no post reached the new address.

**Fix.** A connection is dropped after any answer that is no last word, and the whole pool is replaced each minute, for an old server that still answers 200. Replacing the pool at each failure would have let one bad entry cost every other a handshake.

**Test.** `an_order_is_paid_only_by_an_answer_that_says_so_and_can_be_read` sees the connection closed. The minute has no test.
