# Bug 13: three slow clocks stopped a subnet while four nodes were down

**How it showed.** Nobody lied. With four of thirteen nodes down and three clocks set back by 10 s, nothing was finalized until the
clocks were put right. Of four nodes with one down, one slow clock was enough.

**Cause.** Rule T2 took the median over all nodes, and counted a peer without a reading as agreeing with the node's own clock. A node
has no reading of dead peers after it starts, or after its clock jumps back. So the dead voted for the wrong clock, and the node found
every block too early. A heartbeat whose round trip took over a second gave no reading either, so on a slow network one slow clock
was never outvoted.

**Fix.** The median is of the clocks that have been read. The node's own stands in for the missing until a second after it has read
a quorum's, so neither f liars nor those who speak first are a majority. A slow heartbeat bounds its sender's clock from both sides, and moves the reading only as far as those
bounds demand. A true clock is therefore still never overruled by true clocks.

**Tests.** In the simulator: `nine_nodes_of_thirteen_finalize_though_three_clocks_are_slow`,
`three_nodes_of_four_finalize_though_one_clock_is_slow`, `three_slow_clocks_of_13_do_not_stop_a_bare_quorum`,
`one_slow_clock_of_four_does_not_stop_a_bare_quorum` and `nor_does_it_when_round_trips_are_too_long_to_read_a_clock_exactly`.

**Cost.** A node that has never heard four peers is misled by five wrong clocks or liars, where it took seven. No rule avoids that: it
cannot tell five true clocks against four slow ones from five fast clocks against four true ones.

**Independent attack.** Two of 1,400 seeds dated a block 3 s and 60 s ahead. Each had four nodes: one fast clock, one that had jumped, and
a true one that had no reading of the fourth.

- In the first version of the fix, a peer lost its say as soon as a quorum had been read. So with every node up, f + 1 fast clocks that
  were heard first could move block time, which cannot be undone. Now the rest have a second to be heard, and any heartbeat counts, even without an
  echo. `clocks_that_are_heard_first_do_not_drag_block_time_ahead` fails without that. A bare quorum with slow clocks waits that second once.
- In the other seed the fourth node was really down. That is the cost above, and the simulator's check of block time contradicted this bug's
  demand. Take a power cut after which one node stays down and one clock is a minute behind the other two. Whether the outage was
  three minutes and one clock is slow, or two minutes and two are fast, every disk, clock and message is the same. The first must go on at the
  majority's time (P7, P14), and the check forbade that in the second, which has more than f wrong clocks.
  `a_bare_quorum_that_starts_with_two_opinions_of_the_time_follows_its_majority` plays both. The check now takes the median among the nodes that an
  honest one has heard, but only once that node has listened in vain for a second beyond a quorum, since its start or since its clock was set back.
  In every other case it is as it was, and it never lets f clocks move block time.
