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

**What is left.** That median has readings of different moments. So a node that starts with a fast clock believes it, if enough others are fast in turn within 4 s.
`fast_clocks_of_different_moments_do_not_bear_out_a_node_that_starts_with_one` shows that, and is expected to fail. To date a block ahead, its maker, such nodes and liars must be f + 1, and the rest of a quorum must start with fast clocks, all within one round.
We did not ask `time.at-once` of a starting node then, since peers that have only just started show no common moment.

## Four tries at that, none of them merged

Each asked `time.at-once` of every first vote. Asking it only until a node has an agreed time is not enough, by reading: a second later the same readings give it one, since a median near its own clock needs no proof.

| Try | Result |
|---|---|
| Only readings of the last 4 s count | Two `one_voter::` tests failed, whose node hears no heartbeats. Nodes that start together showed no common moment, and split their first round |
| Overdue readings lose an eighth of that time, and one more heartbeat goes two round trips after a start | 231 seeds with wrong clocks passed. The shifted start changed the phase between two subnets, and a buy took 20.9 trips where 18 are allowed. It also showed [bug 3040](bug-3040-late-heartbeats-made-states-younger.md). Both `fork::` stories failed, since four cut-off nodes of 13 could not vote for each other's blocks |
| That heartbeat goes after one round trip | `counts::`, `clocks::`, `pace::` and `one_voter::` passed |
| A node keeps what was last shown | 113 further seeds passed. The `fork::` stories, which take 3 s, did not end in 197 s. The cause is not known, but may be that the loss of an eighth keeps moving the deadline. Three stories of snapshots and slices failed too, perhaps only because their course had shifted |

Any exact fix needs one more heartbeat after a start, and so shifts the course of every seeded test.

## Why the `fork::` stories did not end

We put a switch on each part of the fourth try, and ran both stories.

| Build | Result |
|---|---|
| The fourth try | They do not end |
| Only its extra heartbeat | Pass in 3.3 s |
| All of it but the loss of an eighth | Pass in 3.1 s |
| All of it, and a node's own turn and the round's timeout also wait for that eighth (commit a3b2b3f3) | The fork is played to its end in 7 s. Then every node is `Behind`, and the last call is refused |

So the cause was the loss of an eighth, though not by moving a deadline for ever. The stories cut every honest node off from all but three peers, and loop until four nodes vote to finalize.
Some 9 s after the cut, a voter waits before it accepts a block. Once that outlasts a rank delay it makes a rival, and can no longer vote to finalize. The missing principle was that **a wait for proof must hold back the round's timers too.**
The last row adds that. But each block is then at least as old as the wait when it is certified, and by our reading that is why no node serves at the end.

## A fifth try, which is merged

Every first vote needs `time.at-once`, and a node keeps what was last shown. This replaces the special case for a start. With at most f clocks wrong at once, liars included, one of the f + 1 clocks that bear a date out was true.
The subnet's time, the dating of blocks and the following of f + 1 votes are unchanged. What is shown is worked out at each heartbeat and not at each vote, so it does not depend on a block's arriving while the readings last.

**Test.** `fast_clocks_of_different_moments_do_not_bear_out_a_node_that_starts_with_one` passes there, and also goes on until the node has an agreed time.

**Cost.** One heartbeat for each start or jump. If all nodes start at once, the first vote waits for it. Each heartbeat costs n sorts of n readings.

**Result.** All 202 seeds with wrong clocks that we played, from 190000000 on, passed. So did 575 of the 577 consensus and simulator tests, both `fork::` stories and all stories of snapshots among them.
One failed through a slip in [the stricter check of block time](bug-2281-a-block-past-the-excuse.md), and passes since that was mended.
`liars_whose_blocks_take_no_slices_cannot_make_the_destination_idle` failed with 2.25 s for 10 copies. It also fails without this try, with [other numbers](../watching-streams.md).
The fourth try's three failed stories were not recorded by name, so their cause is not shown. It was merged once the streams' window had been mended, and the whole suite had passed with it.

## What that try left: a fast crystal that hears nobody

What was last shown is carried on by the node's own crystal. Suppose that a maker with a fast clock dates a block ahead, and is set right. Then f nodes gain that much by drift, while each hears fewer than f peers. They vote, and are set right.
The rest of a quorum then start in turn with fast clocks, and follow those votes. All of it must fall within one round. The block is ahead by what the crystals gained: an eighth of the time at the worst, and 9 s a day for a poor real one.
`a_fast_crystal_does_not_carry_old_readings_ahead` was expected to fail. The earlier rule had this fault too.

This can be fixed, but not while cut-off nodes vote promptly, since they cannot tell their run from that one. The `fork::` stories demand just that. Commit a3b2b3f3 has the exact rule, and 18ed4a08 the fourth try. Both are in the history, and neither is in the code.
To merge it, the stories' liars would have to send heartbeats, as real ones could. That changes a fault test, so it needs an independent check.

## The fix of the rest

**Fix (rule `time.doubt`).** What was shown is carried on at seven eighths of the crystal's rate, from 4 s after the moment at which it was shown. It differs from a3b2b3f3 in three ways.

| Difference | Why |
|---|---|
| The round's timers do not wait | A node waits only if it has read fewer than f peers' clocks for 9 s. An honest quorum that is connected never has, so no promise depends on how such a node's round goes. In a3b2b3f3, one liar's old reading could also delay the timers of an idle subnet |
| The eighth counts from the moment shown, and not from the oldest arrival | Only then is one of the clocks known to have been true. Of several moments the node takes the one that proves most, so a liar gains nothing by echoing an old one |
| A slow heartbeat counts as if it had travelled for 500 ms | **a3b2b3f3 was not exact.** A heartbeat that only bounds a clock leaves the node's belief as it was. So a clock that was fast by less than the round trip bore itself out, and so did a fast crystal behind a slow link |

Letting readings lapse after 4 s would be shorter by one line. It was the first try, and stops a node that merely loses a few heartbeats.

**Tests.** `a_fast_crystal_does_not_carry_old_readings_ahead` passes, and now bounds the doubt from both sides. `heartbeats_that_only_bound_the_clocks_do_not_bear_out_a_fast_one` is the third row, and `liars_cannot_make_a_node_doubt…` the second.
`nodes_that_have_long_heard_few_clocks_vote_promptly_once_a_bare_quorum_meets` passes before and after the fix: after ten minutes apart, beside f silent liars, a block is final within 5 s.
The liars of the `fork::` stories now answer heartbeats ([the change](../changed-tests.md#version-17-the-liars-of-the-fork-stories)).
All 135 tests of consensus passed. So did 500 seeds from 190100000 and 200 uneven ones from 190200000. Each draws its own faults, wrong clocks among them.

**Cost.** No message has changed. A first vote waits only where a trip takes over 1.6 s. `survey_of_slow_subnets` gave the same figures to the digit in its nine cases with trips of up to 900 ms. These are the mean waits of the others, on three seeds each.

| Trips | Before | After |
|---|---|---|
| 2 s | 19.4 s | 20.0 |
| 2 s, f down | 22.6 | 22.7 |
| 4 s, f down | 50.3 | 51.8 |
| 0.1 to 2 s | 14.2 | 13.9 |
| 0.1 to 4 s, f down | 41.8 | 42.7 |
| 1.5 s, 30% lost | 41.9, and 1 of 1,440 calls unanswered | 39.8, and 5 |
