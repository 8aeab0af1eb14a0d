# Bug 1324: with syncs of 0.75 s, a subnet refuses most reads

**Still open.**

**Who found it.** The tester of the fix for [bug 700](bug-700-replay-reverses-a-call.md), on four real nodes whose syncs were all delayed.

| Sync | Before that fix: reads served, and a call's time | After |
|---|---|---|
| 0.5 s | 60 of 60, 1.5 to 2.5 s | 60 of 60, 2.9 to 4.5 s |
| 0.75 s | 60 of 60, 2.8 to 3.8 s | 5 to 13 of 60, 5.0 to 7.0 s |
| 1 s | 17 of 60, 5 to 6 s | 0 of 60, 7.3 to 9 s |

**Cause.** By the code, not traced: a header's sync is the third of each round on the one log worker. The votes' syncs queue behind it, and it behind them. We had wrongly reckoned one more sync for each call.

**Options.** The header must still be durable before any signature on it leaves. None of these has been built or measured: each shifts the course of every simulated story, and there was no time to run them all.

| Option | Expected |
|---|---|
| Where the disk holds a round up, let the header wait for the next vote's sync, with a deadline | Two syncs a round again. The first to try |
| Always wait for that sync | The last call before a pause waits for an idle round |
| A file and a worker for headers alone | No queue, if the disk takes two syncs at once. It needs its own pruning and recovery |
| Undo the sync | No: bug 700 changed saved replies, and this one only refuses reads |

**Test.** `a_slow_subnet_that_can_answer_reads_within_5_s_answers_none_with_an_older_state` has its syncs of 1.1 and 1.3 s back, and is expected to fail. A second reader found the shortened times weaker.
They stay as `a_subnet_with_slow_links_or_syncs_under_a_second_answers_reads_and_none_with_an_older_state`.
