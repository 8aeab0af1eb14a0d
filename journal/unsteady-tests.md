# Finding a test that failed once

**A record** of a search for a test that failed once, and not a decision.

**The problem.** CI refused 0452a025, which had passed the same steps minutes before. Only the end of its output was kept. That named the step, `networks`, but none of its 383 tests.

| Tried | Result |
|---|---|
| The whole of CI in a fresh clone, and twice more that step, at a load of 70 on 32 cores | Passed |
| 1,131 runs of its tests, picked at random | Passed |
| Our runs ignored SIGINT and SIGHUP, as background jobs do, and CI's do not. So 2,625 runs of the tests that send signals, without that | Passed |
| The same tests at loads of 90 to 180 | [Bug 1561](bugs/bug-1561-calls-were-never-sealed.md), in about one run of twelve |
| Everyone saved the output of any test that failed for no reason of theirs | Bug 1642, and a race in `a_cut_loses_messages_both_ways_until_it_is_lifted` |

**We do not know which test failed.** Bug 1642 fits best. It fails `equal_cells_have_equal_stores_…` at once, and that step was no slower than usual, while bug 1561 takes 90 s. Both are fixed.
`governors_take_over_…` also failed once at a load of 140, since it gives a live subnet only 5 s. That limit stands.

**What changed.** `cargo xtask test` repeats the end of each failed step's log last, and nextest prints failures again at its own end.
