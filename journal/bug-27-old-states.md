# Bug 27: replicas served states older than rule H5 allows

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
