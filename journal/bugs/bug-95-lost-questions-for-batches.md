# Bug 95: a node fell out of service just after its network had healed

**How it showed.** Seed 42000394 of the unscripted search failed with "node 0 has stopped serving". For three seconds the network had dropped
that node's questions for batches, while it went on finalizing. Half a second after the network healed, it passed the limit of 12 heights (H5).

**Cause.** The wait for an answer doubles up to a second, and nothing cut it short. So the node sat out the rest of such a wait for each block that it
lacked, although blocks and other batches were arriving.

**Fix.** Rule A7. Waits double for the sake of full links and of peers that are away. While answers bring under 125 KB a second, a finalized block or a
served batch rules out both, and every question that has waited two timeouts is asked again.

**Tests.** `pool::a_long_wait_for_a_batch_ends_with_the_next_block_unless_the_links_are_busy_with_answers`, and the seed, which failed before and passes.

**Cost.** A peer whose answer is held up by other traffic may be asked again after two timeouts, where it had up to a second.

**Limit.** A node that a fault of the network has left eleven heights behind can still reach twelve within the round trip that its question takes.
It then refuses calls for a moment, as H5 demands, and the search would report that.

**Independent attack.** By reading only. Only a whole batch counts as an answer, so one that takes over two timeouts to arrive may be asked for again, of more peers, while it is on its way.
