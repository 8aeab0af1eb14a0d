# Bug 708: a stream's backlog stopped all calls on thin links

**Found by** the tester of consensus and streams.

**How it showed.** After a partition of 6 s, 1.6 MB waited for four nodes with 5 Mbit/s each. Even local calls then went unanswered for 31 to 66 s, and half of the backlog arrived in 90 s.

**Cause.** Every maker sent its peers 512 KiB of slices, which takes 2.5 s at that rate. It lost its round, the next maker sent as much again, and nothing learned from the loss.

**Fix.** Rule `streams.window`: each maker has a congestion window, which starts at one slice, grows with its full blocks that win, and shrinks with those that lose. A witness can now be cut at its end as well as its start, or no block could take less than one answer of about 200 KiB.

| Option | Verdict |
|---|---|
| Halve the limit for each unfinalized round | Reasoned: each finalization forgets the lesson, so the stall comes back every few blocks |
| One window that follows from the chain | Reasoned: a lying maker's turns would set it for everyone |
| Start at 512 KiB, and only shrink | Reasoned: the first block alone takes 5 s among 13 nodes at 10 Mbit/s |
| Never go below one slice | Reasoned: where one slice loses its round, no block with calls would ever win |
| **A window for each maker, from 32 to 512 KiB** | Built |

On real processes, the script's backlog now arrives in 21 s, and the longest time without an answer is 1.3 s. In the simulator, one run each:

| Nodes | Mbit/s | Longest local call, s | Backlog through, s |
|---|---|---|---|
| 4 | 1 | 6.3 | over 120 |
| 4 | 2 | 3.3 | 70 |
| 4 | 5 | 2.9 | 29 |
| 4 | 10 | 1.2 | 12 |
| 13 | 5 | 3.6 | over 120 |
| 13 | 10 | 2.6 | 110 |
| 13 | 20 | 0.9 | 28 |
| 13 | 300 | 0.2 | 3.5 |

**What is left.** That is four to seven times as long as the bytes need. By reading, one reason is rule `batches.fetch`, which assumes 8 MB a second: a voter asks again for a batch that is still on its way. The window adapts to that waste, but does not remove it.

**Cost.** After a start, a maker needs five full blocks to reach 512 KiB. A second maker whose large block loses to the first is narrowed too, though its links were not at fault. Blocks with under 32 KiB of slices are unaffected.

**Tests.** `a_streams_backlog_does_not_stop_the_calls_of_a_subnet_with_thin_links`, `blocks_take_more_of_a_backlog_while_they_win_and_less_after_a_loss` and `a_maker_that_has_lost_with_one_slice_leaves_it_out_for_two_blocks`.
