# Only what was agreed outlasts its reading

**Current.**

## The problem

[One vote for each clock](one-vote-for-each-clock.md) kept a time that nobody had agreed with ([1320](bugs/bug-1320-boot-clock.md)), and dropped readings that a majority had agreed with ([1321](bugs/bug-1321-short-pause.md)).
Its page said that no promise changed. That was wrong: P14 holds while fewer than half of *all* nodes are wrong.

## The rule

A time outlasts its reading only if a majority agreed with it. It is carried on by one crystal, so it is good only to within that crystal's drift, taken as one part in eight.
An absent peer therefore votes only against a median that is further ahead than drift explains. Bugs 703 and 709 stay fixed: there the live clocks are within that allowance, or the dead one had no majority.

| Option | Verdict |
|---|---|
| Absent peers vote at the last median for some minutes | Not built. A drifting crystal stops a bare quorum for those minutes (703), and a longer outage still loses an hour for good |
| Their vote creeps ahead at the rate of drift | Not built. A fast minority would drag block time along with it, 2 s in 16 |
| Their vote follows small steps of the median | Not built. Many small steps add up, and a node that drifted while cut off never comes back |
| **Their vote stays, but counts only beyond an allowance that grows with the silence** | Chosen. The greater the harm, the longer the guard: eight hours against clocks an hour fast |

One part in eight is far worse than any real crystal. It is just above the tenth that the tests of bug 703 play.

## What it costs, and what is left

- Clocks that are only a little fast win sooner. If over f are 10 s fast, and are most of those that run, they move block time after 76 s of the others' silence.
- A node that starts while peers are down has no reading of them, as before.
- If a machine's monotonic and wall clocks both stand still, as in some suspended VMs, while f peers are down, it may hold to its slow time and stop a bare quorum of three. That ends when its clock is set right, it restarts, or the allowance has grown enough. This was reasoned, and not played.
- If all 13 clocks were a day slow and four nodes are off, seven must be set right, and not five.

## Tests

`the_true_clocks_of_nodes_that_are_off_still_keep_block_time_from_running_ahead`, `a_silent_nodes_clock_stops_counting_only_if_it_was_outvoted` and the simulator's check of block time are back as they were in version 13, in place of their weaker forms.
`the_clocks_of_nodes_that_are_off_do_not_hold_back_a_majority_of_those_that_run` demanded the opposite of the first for five clocks of 13. It is now `the_clocks_of_nodes_that_are_off_do_not_hold_back_a_majority`, with seven and nine.
