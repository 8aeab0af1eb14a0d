# Bug 190: the wrong clocks of nodes that were switched off kept their say

**How it showed.** A tester of the core found it with real nodes. Four clocks of 13 went a day ahead, and those nodes were switched off. Later three other clocks went ahead.
Block time jumped by a day, a timer ran an hour early, and block time then stood still. Of four nodes, two slow clocks in turn stopped block time. There were never more than f wrong clocks at once.

**Cause.** Rule T2 took the median of every reading that a node had ever made, however old. So the wrong clocks of different times added up to a majority.

**Fix (rule T2).** A reading that has been over 500 ms from the median since its peer's last heartbeat is *outvoted*. It lapses once that peer has been silent for 4 s, as in rule T4.
The peer then counts as never heard. That state is safe against f wrong clocks: a quorum of readings has a true majority, and with fewer the node's own clock stands in for the rest ([bug 13](bug-13-slow-clocks.md)).

We did not let every old reading lapse. Silencing four honest nodes would then let five wrong clocks move block time, where it takes seven. And after each partition or pause, a node with
a wrong clock would go by that clock again. A true reading, carried on by the monotonic clock, stays true.

**Tests.** In the simulator's `after_outages`, `the_fast_clocks_of_nodes_that_are_off_do_not_help_others_to_move_block_time` and
`the_slow_clocks_of_nodes_that_are_off_do_not_help_others_to_stop_block_time` were seen to fail without the fix. `the_true_clocks_of_nodes_that_are_off_still_keep_block_time_from_running_ahead`
passes before and after it, and guards against the simpler rule. The tester's cases, on 13 and on 4 real nodes, pass.

**Cost.** No message has changed. If f nodes went down with slow clocks, f + 1 fast clocks among the rest now move block time. No rule avoids that: it looks the same as f + 1 true clocks against f slow ones.

## Heartbeats that waited for a paused node

**How it showed.** An independent tester broke that fix on 7 and 13 real nodes, in 4 runs of 4. While f clocks were a day ahead, the other nodes were paused, and the f were killed. 20 s later the others resumed,
f of them with clocks a day ahead. Block time jumped by a day.

**Cause.** A heartbeat counted from when it was read, however long it had lain in a socket. So the dead nodes' clocks had their say for 4 s more.

**Fix (rule T2).** A heartbeat gives a reading only if its echo shows that it was sent in the last 4 s, or since its peer's last silence of 4 s ended. A node that died during the silence can show neither.
A peer that is always far away shows the second after one round trip. A liar gains nothing: it could always send a fresh heartbeat, or none, and it moves only its own reading.

**Tests.** `heartbeats_that_waited_for_a_paused_node_give_no_say_to_the_clocks_of_nodes_that_are_off`, in `after_outages`, and `late_heartbeats_give_no_reading_after_any_number_of_silences`, in `clocks.rs`,
were seen to fail without the fix. `peers_that_are_always_far_away_still_overrule_a_wrong_clock` passes before and after it, and guards against dropping every old heartbeat.
The tester's case passes on 7 and on 13 real nodes.

**Cost.** No message has changed. A node reads a peer's clock only once that peer has heard it, so a node that starts with a slow clock is overruled up to one round trip later. So is one whose round trips take over 4 s,
after each silence. If such a peer's heartbeats are also always over 4 s apart, its clock is never read.

**A second attack** found that this held, with links of 0.7 and 2.3 s, wrong clocks, restarts and pauses.

## Groups that follow each other within seconds

**How it showed.** A node still counted for up to 8 s after it was switched off. On seven real nodes, two clocks went a day ahead and were killed, and a second later two others went ahead.
Block time jumped by a day, stayed there after all nodes had restarted, and later timers did not fire.

**A wrong argument.** This page said that no wait could end that, since a node that is off looks like one that runs until the wait has passed. That is true of waits. But a node need not
find out who is off. It can demand proof that the clocks ran *together*, and keep its own clock until it has that.

**Fix (rule `time.at-once`).** Each reading now has an interval in which the clock certainly had that offset. It ends at the moment that the heartbeat echoes, which is before the heartbeat was sent.
It begins at the arrival, less the time for which the sender says that it has run without a jump. A node leaves its own clock only as far as half of the nodes that it hears, and at least f + 1, share a
moment. So with at most f wrong at once, one of those clocks was true.

| Option | Verdict |
|---|---|
| After the median jumps, demand a second heartbeat from each node of that majority | Not built. It needs no new field, but shows only that a clock was wrong before and after a moment. Two groups that are restarted in turn pass it. It also costs a wrong node a round trip more |
| **The sender says how long its clock has been steady** | Chosen. Four bytes in a heartbeat. The search runs only on a node whose clock is far from the median |
| Only intervals, without the lapse of outvoted readings | Not built. Four dead fast clocks beside four live ones look like four dead true clocks beside four live ones. Only the history tells them apart, and in the first case the live fast nodes would never be overruled |

**Tests.** The simulator's `wrong_clocks_that_follow_each_other_closely_do_not_move_block_time` was seen to fail without the fix. `wrong_clocks_that_were_switched_off_a_moment_ago_have_no_say` is no longer expected to fail,
and also plays the groups that restart in turn.

**Cost.** The second group goes by its own wrong clocks until the first group's readings lapse, so its blocks lose for up to 8 s.

## Votes that add up within one round

**Who found it.** We had reasoned it out, and have now played it in the simulator. It has not been seen on real nodes.

**How it showed.** Three nodes of four started in turn with a clock a day fast, and each was set right before the next started. Heartbeats were lost meanwhile. A block that was dated a day ahead was notarized.

**Cause.** A vote does not expire, and a node that has just started goes by its own clock.

**Fix (rule `time.doubt`).** Until a node has an agreed time, it votes for no peer's block that is early by the median of a quorum's clocks. It may still make a block, which is one vote, and follow f + 1 votes.
Our first form forbade following too. `a_restart_after_a_snapshot_does_not_undo_a_vote_to_finalize` showed that a quorum could then wait for a node that hears no heartbeats.

**Test.** `nodes_that_start_in_turn_with_a_fast_clock_do_not_add_up_their_votes` was seen to fail without the fix.

**Cost.** A node that starts votes for a peer's block only once it has read a quorum's clocks. Those readings usually come with the reports that it needs in any case.

## That median had readings of different moments

A node that started with a fast clock believed it, if enough others were fast in turn within 4 s. We had feared that asking a starting node for `time.at-once` would slow every restart.

| Option | Verdict |
|---|---|
| Use `time.at-once` in place of that median, until the node has an agreed time | Not enough. A second later the same readings give it an agreed time, since a median that is near its own clock needs no proof |
| The same, and again whenever it lacks a quorum of readings | Not built. It covers a fast crystal that hears nothing, but not one whose peers are fast in turn |
| **Ask it of every first vote** | Chosen. It removes the special case for a start. The subnet's time, the dating of blocks and the following of f + 1 votes are unchanged |

With at most f clocks wrong at once, liars included, one of the f + 1 clocks that bear a date out was true. And any f + 1 votes hold one that was borne out in that way, or the vote of a true maker.

**Tests.** `fast_clocks_of_different_moments_do_not_bear_out_a_node_that_starts_with_one` was expected to fail, and now also goes on until the node has an agreed time. `old_readings_bear_out_less_by_what_a_crystal_may_have_gained` is the fast crystal.

**Three slips,** which existing tests caught. They are unchanged.

- At first a reading bore nothing out after 4 s, so a node that heard blocks but no heartbeats never gave a first vote. An overdue reading now loses an eighth of that time, which is the bound on drift that `time.clocks` assumes already.
- Then a group of f nodes that was cut off could not vote for each other's blocks, which the stories of `fork::` need. A node now keeps what was last shown.
- The fear was right for nodes that start within one round trip of each other. Their first heartbeats show no moment, and the next come with votes, so the first round split. Each node now sends one more, a round trip after its start or a jump.

**Cost.** One heartbeat for each start or jump. If all nodes start at once, the first vote waits for it until one and a half round trips after the start. The search sorts n readings n times for each look at a block that lacks f + 1 votes.
