# Bug 13: three slow clocks stopped a subnet while four nodes were down

**How it showed.** Nobody lied. With four of thirteen nodes down and three clocks set back by 10 s, nothing was finalized until the
clocks were put right. Of four nodes with one down, one slow clock was enough.

**Cause.** Rule T2 took the median over all nodes, and counted a peer without a reading as agreeing with the node's own clock. A node
has no reading of dead peers after it starts, or after its clock jumps back. So the dead voted for the wrong clock, and the node found
every block too early. A heartbeat whose round trip took over a second gave no reading either, so on a slow network one slow clock
was never outvoted.

**Fix.** The median is of the clocks that have been read. The node's own stands in only as far as is needed to make up a quorum, so
f liars are never a majority. A slow heartbeat bounds its sender's clock from both sides, and moves the reading only as far as those
bounds demand. A true clock is therefore still never overruled by true clocks.

**Tests.** In the simulator: `nine_nodes_of_thirteen_finalize_though_three_clocks_are_slow`,
`three_nodes_of_four_finalize_though_one_clock_is_slow`, `three_slow_clocks_of_13_do_not_stop_a_bare_quorum`,
`one_slow_clock_of_four_does_not_stop_a_bare_quorum` and `nor_does_it_when_round_trips_are_too_long_to_read_a_clock_exactly`.

**Cost.** A node that has never heard four peers is misled by five wrong clocks or liars, where it took seven. No rule avoids that: it
cannot tell five true clocks against four slow ones from five fast clocks against four true ones.
