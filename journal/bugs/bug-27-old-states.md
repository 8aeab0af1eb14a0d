# Bug 27: replicas and gateways served states older than rule H5 allows

**How it showed.** A replica with a slow clock served two reads of a state 5.7 s old. A node that had just been wiped served one that was 21 heights behind,
where H5 allows 12. Each was seen once on real processes, and the causes were found by reading and then reproduced in the simulator.

**Cause.** A certificate's age by its block's date was judged by the wall clock as it read at that moment, and the thread that answers reads went only by when the
certificate had come. So a slow clock made a state younger, by as long as its certificate had taken.

The height of "a quorum" was the lowest but f among all nodes, the replica itself included. A wiped node has signed nothing, and has yet to hear from up to f
peers. That makes f + 1 zeros, and the quorum seemed to be no further than the node itself.

**Fix.** When a certificate comes, its block's date is turned into monotonic time once, by the later of the node's clock and the median. Every later check, on either
thread, uses that. The 12 heights are counted from the lowest but f of the *peers*.

**Tests.** In the simulator's `staleness::`: `a_clock_that_is_set_back_does_not_make_a_state_younger` and
`a_wiped_node_serves_no_old_height_while_it_has_yet_to_hear_from_f_peers`.

**Cost.** In a bare quorum, a replica that has executed 12 heights fewer than all the others refuses calls and reads until it has caught up.

## At gateways

**How it showed.** A gateway that woke from a pause served 13 reads of a state that was up to 8 s old.

**Cause.** It took a proof to be as new as its arrival. The answer to a fetch from before the pause was given to readers who came after it, by
sharing and by the cache. The updates that had gathered in its sockets were passed on likewise.

**Fix.** A fetch serves only the readers who came before it was *sent*, or up to 400 ms later. Others wait for the next. A feed counts its
state's age by block time: each proof puts off its expiry only by the block time since the one before, and to at most 5 s from now. An
expired state is not sent. A fetch that ends over 5 s after it was sent has timed out, even if it has an answer. Neither rule uses the machine's date. A machine whose monotonic clock stops during the pause defeats both.

**Tests.** `a_gateway_that_wakes_from_a_pause_serves_no_old_state` pauses a real gateway, and without the fix gets old updates. Whether it also gets old reads is a
race, so `a_read_at_a_gateway_does_not_share_a_fetch_that_was_sent_long_before_it` holds up the fetch instead.

**Cost.** Where a fetch takes over 400 ms, late readers wait for a second one. There is still only one at a time for each selection.

**Independent attack.** For gateways: their limits count from when a proof came, so they serve a slow subnet whose newest certificate is 7 s old (see
[bug 25](bug-25-requests-that-vanish.md)). A TypeScript client with a trusted time gets such reads marked as stale. A real gateway was then paused for 4.5 to 7 s, with reads and subscriptions sent before, during and after. A new
subscription whose first fetch was under way got a state 8.4 s old, since a feed counts its first proof's age from its arrival. The timeout above ends that, and the oldest update in the same run was then 5.8 s old: a gateway's 5 s
come on top of the age that a state has when it is fetched. The test is `an_answer_that_is_held_up_past_its_timeout_is_not_a_first_update`.
The timeout is as long as the pool's own, so it ends no fetch that was merely slow. Through a real gateway, a read that its node held for 3 s was answered. At 4.5 and 5.5 s it got `Unavailable`, and a later one was answered.

## The age that a state has when it comes

A feed knew only its own proofs, so its first had a full 5 s, however old it was. The gateway now counts on from every proof of that subnet in the last minute, as a client does, and takes that age off.
The machine's date would be exact, but one that is 4 s ahead would end every subscription. Without the minute's limit, block time that was once ahead would do the same.

The test is `the_age_that_a_state_has_when_it_comes_counts_towards_a_new_feeds_five_seconds`. What still comes on top is the age of the youngest proof of that minute, which nothing without a date can know.

## The gateway asks for the time

Something without a date can know it: [an answer that depends on a new salt](../time-call.md). The gateway's pool has an upper bound on the block time, and each state is judged by that alone. The minute's window of proofs and each feed's own count are gone. Reads are judged too, which they were not, so
leavers or an inner gateway cannot get an old state through an honest gateway either.

The test is `a_new_gateway_serves_no_state_whose_age_it_cannot_tell`, and `the_latest_time_is_close_to_the_true_one_after_an_outage_and_a_late_answer` checks the bound.
