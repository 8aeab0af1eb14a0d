# Bug 27, the gateway's half: old states after a pause

**How it showed.** A gateway that woke from a pause served 13 reads of a state that was up to 8 s old.

**Cause.** It took a proof to be as new as its arrival. The answer to a fetch from before the pause was given to readers who came after it, by
sharing and by the cache. The updates that had gathered in its sockets were passed on likewise.

**Fix.** A fetch serves only the readers who came before it was *sent*, or up to 400 ms later. Others wait for the next. A feed counts its
state's age by block time: each proof puts off its expiry only by the block time since the one before, and to at most 5 s from now. An
expired state is not sent. Neither rule uses the machine's date. A machine whose monotonic clock stops during the pause defeats both.

**Tests.** `a_gateway_that_wakes_from_a_pause_serves_no_old_state` pauses a real gateway, and without the fix gets old updates. Whether it also gets old reads is a
race, so `a_read_at_a_gateway_does_not_share_a_fetch_that_was_sent_long_before_it` holds up the fetch instead.

**Cost.** Where a fetch takes over 400 ms, late readers wait for a second one. There is still only one at a time for each selection.
