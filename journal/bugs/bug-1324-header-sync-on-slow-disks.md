# Bug 1324: with syncs of 0.75 s, a subnet refuses most reads

**Who found it.** The tester of the fix for [bug 700](bug-700-replay-reverses-a-call.md), on four real nodes whose syncs were all delayed.

| Sync | Before that fix: reads served, and a call's time | After |
|---|---|---|
| 0.5 s | 60 of 60, 1.5 to 2.5 s | 60 of 60, 2.9 to 4.5 s |
| 0.75 s | 60 of 60, 2.8 to 3.8 s | 5 to 13 of 60, 5.0 to 7.0 s |
| 1 s | 17 of 60, 5 to 6 s | 0 of 60, 7.3 to 9 s |

**Cause.** A header's sync is the third of each round on the one log worker. The votes' syncs queue behind it, and it behind them. We had wrongly reckoned one more sync for each call.

A block's header is computed some 20 ms after the vote for the next block has begun its sync, which is the worst moment.

**Fix.** The header is still durable before any signature on it leaves. Nothing changes while syncs take under 100 ms.

1. Rule `headers.group-commit`: a header and a vote wait briefly for each other, and share a sync.
2. Rule `making.opens`: an idle round's first maker begins a sync early, so that its block shares the sync of its vote to finalize. A round then takes two syncs.
3. Rule `time.lead`: a maker dates its block by about when it will leave. Four syncs must follow each other from a block's making to its certificate, so with the test's 1.3 s no other change could give a state under 5 s old.
   The date is still in the past when a peer votes for it.

These are the tester's case, with syncs of 0.75 s, on a machine with five times as much work as cores. It passes with 45 reads of 60. Version 13 served 60 there, and its calls took 2.3 to 3.9 s.

| Tried | Reads served, of 60 | What a trace showed |
|---|---|---|
| Both wait for an eighth of a sync, and a date allows for the sync beyond 500 ms | 45, 45 | The report of an earlier sync was taken for a free disk. Every second maker queued behind its own vote |
| Those two put right | 56, 35, 47 | A header's vain wait made its node's vote late, so the peers' next headers just missed their votes |
| **A vote waits for a quarter, a header for a sixteenth and a maker's not at all. A date allows for the sync beyond 100 ms** | 60, 54, 54 | Not traced. Calls took 3.2 to 6.0 s |

| Not built | Why |
|---|---|
| Always wait for the next vote's sync | It adds a sync to each state's age, and an idle round to the last call |
| A file and a worker for headers alone | It would be steadier, if the disk takes two syncs at once. It needs its own pruning, recovery and rules for lost files |
| Undo the sync | Bug 700 changed saved replies |

**Tests.** `a_slow_subnet_that_can_answer_reads_within_5_s_answers_none_with_an_older_state` passes with its syncs of 1.1 and 1.3 s. The simulator lets a job join a sync that is under way, so it cannot show the queueing.
`a_header_and_a_vote_share_a_slow_sync_whichever_comes_first` and its neighbours cover that.

**Cost, and what is left.** At 0.75 s the disks are busy all the time, so a node that falls out of step is slow to return. A tenth of reads can still be refused, and a call takes about two syncs more than in version 13.
If a slow disk suddenly becomes quick, one block can be up to a second early, and waits or loses its round.

## Second fix: pruning made a sync of its own

The log worker synced before each pruning, which follows each checkpoint. On a disk that is always busy, that one sync put its node out of step. Pruning now waits for the next sync that is asked for anyway.

The simulator has gained `Setup::sync_time`, with which jobs queue behind a sync. It does not charge for a sync that reports nothing, so it misled us at first: it blamed only the header's short wait. With workers' turns that differ by up to 60 ms,
it refused 211 reads of 2,400, and one if a header waited for a quarter of a sync. Real nodes did not bear that out. Here are the reads that four of them refused, in two or three runs of 200 reads each, on a machine with twice as much work as cores.

| Syncs take, ms | 750 | 720 to 780 | 675 to 825 |
|---|---|---|---|
| Before | 8% | 11% | 23% |
| A header waits for a quarter | 11% | 18% | 16% |
| **No sync for pruning** | 0 | 7% | 8% |
| Both | 0 | 4% | 13% |

**Tests.** `pruning_waits_for_the_next_sync_and_makes_none`. It costs nothing but a segment that stays for one more round.

**What is left.** Syncs of uneven length still put nodes out of step, and calls take 3.1 to 6.2 s. `staleness::slow_syncs_that_differ_cost_no_read` is expected to fail.
