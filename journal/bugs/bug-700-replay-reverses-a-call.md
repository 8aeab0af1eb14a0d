# Bug 700: a restart of all nodes reversed a saved call, with no alarm

**Who found it.** The tester of the core, on four real nodes.

**How it showed.** Ann's call was certified as `yours`. All nodes restarted, and the same call came back certified as `taken`. No log had an error.

**Causes.** There were two. Execution depended on an index in memory that a restart built differently ([bug 701](bug-701-restart-after-a-wide-turn.md)). And nothing compared a replay with what had been signed.
A node even ignored a certificate that it had logged, if its replay differed from it.

**Fix.** Rules `headers.logged`, `headers.binding` and `headers.disowned`. [Checking a replay](../checking-a-replay.md) has the design. A known certificate that differs now starts the repairs of `headers.wrong`.

**Tests.** These use a build that replays wrongly, so they do not depend on the first cause.

- The simulator's `replays::`: subnets of 1, 4 and 13 lose power as a reply arrives, stop, say why, and go on under the right rules. A wiped node frees nobody. One wrong node comes back. The override works, once.
- `a_subnet_whose_nodes_all_replay_wrongly_stops_says_why_and_changes_no_reply`, on 13 processes.
- In every story and seed, the simulator fails if a share or a preview's signature leaves before its header is in the log.

**Changed tests.** Both record the cost.

- `counts` allows an empty round 3 syncs and 13.5 polls, where it allowed 2 and 12.5.
- `a_slow_subnet_that_can_answer_reads_within_5_s_answers_none_with_an_older_state` used syncs of 1.1 and 1.3 s, to have states just under 5 s old after three of them. With four, no state is ever that young at 1.3 s.
  It keeps those times, and is expected to fail until bug 1324 is fixed. A copy with three quarters of them passes. Another new test has the old times, and demands that calls are answered and no old state is served.

**Cost.** One more sync in each round, and about 100 bytes of log. On slow disks a call waits for about four more, and most fresh reads are refused once syncs take 0.75 s ([bug 1324](bug-1324-header-sync-on-slow-disks.md)). There is a new kind of log record, and two new messages.

**Two tests near their limits.** The added job shifts the simulator's timing.

- `that_subnet_answers_within_5_s_if_the_node_was_away_for_60_s` went from 4.79 to 5.10 s. Its node finished a download just before its peers, which were still running timers, counted as stalled and offered their newest state.
  A node now offers that to any peer once it is 2.5 s old, as it already did to a backup.
- `liars_cause_no_flood_by_sending_the_largest_batches_faster_than_blocks_take_them` allows a p99 of 1 s, on seeds 0 and 1. Seeds 0 to 5 gave 860, 910, 940, 870, 950 and 1,010 ms without the sync,
  and 830, 1,080, 910, 930, 880 and 860 with it. So the sync costs nothing there, but about one course in six passes the limit. The test is unchanged.

**What was left.** A damaged log or a liar could help free nodes that all replay wrongly. Both are fixed, the second in version 20: a node is freed only by over 2f denials, and one that the quorum may need compares a header before it signs. [The design](../checking-a-replay.md#ruling-the-liar-out) has the options and what they cost.

- `a_liar_frees_no_node_that_replays_wrongly` and `f_liars_free_no_node_though_f_more_never_signed` fail with the old threshold.
- `one_flipped_bit_needs_no_operator_whether_or_not_f_nodes_are_down` fails without the comparison.
- `a_bit_that_flips_just_as_f_nodes_stop_waits_for_one_of_them_or_the_operator` shows the price, and both ways out.
