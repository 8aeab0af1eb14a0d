# One vote for each clock

**Partly replaced:** which readings last, and the tests that this rule replaced, are now [only what was agreed](only-what-was-agreed-lasts.md). It had caused bugs 1320 and 1321.

## The problem

Three bugs had one cause: something gave a node's own clock more than one vote in its median.

- A dead peer's reading was kept for ever, and moved with the node's own crystal ([703](bugs/bug-703-dead-clock.md)).
- A step back dropped all readings, so the own clock stood for everyone ([704](bugs/bug-704-old-state-after-a-step.md)).
- Each step began the second in which the own clock stood in for the missing ([709](bugs/bug-709-stepping-clock.md)).

## The rule

Each clock that was read in the last 4 s has one vote. Until a quorum has been heard for a second, the *last median* stands in for the missing, and never the own clock. A quorum has a majority of true clocks, so
the median is true whenever it is taken afresh, and stays so while it is carried on. The notion of an outvoted reading is gone.

| Option | Verdict |
|---|---|
| The testers' three patches, one for each bug | Not built. Each earlier clause had bred the next bug |
| Keep the dead's readings, but move them with the median | Not built. That ends the drift, but the dead still hold back live clocks that have been set right |
| Let the dead vote only against jumps | Not built. Setting a clock right is a jump |
| Drop the second of hearing too | Not built. With f + 1 wrong clocks of 13, those who spoke first would date blocks at each start |
| Ignore a step back until a quorum bears it out | Not built. If all clocks are set back together, old readings date one more block ahead ([clocks](clocks.md#clocks-that-are-set-back-together)) |
| **The rule above, and after a step back each use takes its safer side** | Chosen. Blocks go by the earlier time, since a date cannot be undone. The ages of states go by the later. A clock that was overruled already is not believed at all |

## What it costs

Dead true clocks no longer restrain live wrong ones. With four of 13 nodes off or silenced, five fast clocks now move block time, where it took seven. The promise was always for half of the nodes *that are heard*, and is unchanged.

[Bug 190's page](bugs/bug-190-clocks-of-absent-nodes.md) rejected this rule for that cost, and left two tests to guard against it. They cannot be kept. To the nodes, five of nine clocks that jump a day ahead look exactly like five that were a day slow
and have been set right. In that second story only f live clocks are wrong, so P14 demands that block time follows them.

| Test | Now |
|---|---|
| `the_true_clocks_of_nodes_that_are_off_still_keep_block_time_from_running_ahead`, with five fast of nine | `f_fast_clocks_do_not_move_block_time_while_f_true_ones_are_off`, and `the_clocks_of_nodes_that_are_off_do_not_hold_back_a_majority_of_those_that_run` |
| `a_silent_nodes_clock_stops_counting_only_if_it_was_outvoted` | `a_silent_nodes_clock_stops_counting` |
| The simulator's check of block time let only outvoted clocks lapse | Every clock lapses after 4 s of silence |

## The random test

`one_clock_that_drifts_steps_and_sleeps_at_random_beside_f_dead_nodes_does_no_harm` demands a finalization every 5 s while a quorum is connected, and that no node ever serves an old state.
The simulator has one monotonic clock, so it takes that for the bad crystal, and moves all the other wall clocks forward. It therefore plays only crystals that are slow. It passed 60 seeds once, and keeps 16, for time.
