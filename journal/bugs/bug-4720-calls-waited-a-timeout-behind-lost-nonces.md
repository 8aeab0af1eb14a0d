# Bug 4720: after a restore, a bridge's calls waited a whole timeout

**Found by** CI, as an unsteady test. `an_entry_whose_acknowledgement_a_restore_has_lost_is_posted_again` had all 24 entries posted again and answered, and the outbox did not empty in 90 s. The bridge logged nothing.

**Cause.** While a bridge keeps calls to a cell, its pool leaves that cell's lost nonces alone, until the bridge has looked at whether a lost call needs its owner's word. It looked only once a call had waited for all of `--timeout`. That is 20 s by default, and 90 s in the tests, which is also how long a test waits.

So the acknowledgements always stood still for 90 s. The test usually passed because the last entry was posted again a minute after the others, which began its last wait a minute later. It failed whenever a scan had seen that entry go before the node stopped. A slow machine does that. With a pause of 20 to 1,000 ms before the restore, and once with none, it failed 6 times of 6.

**Wrong guesses.** We first took the timeout for 20 s, and so looked for a state that lasts: a stale entry among the pool's paused calls, or a node that refuses fillers beside early calls. A log of the pool's decisions showed no timeout at all. Reading for those guesses found [bug 4620](bug-4620-a-lost-refusal-hung-a-bridge.md).

**Fix.** A call that has waited 3 s has its cell looked at, and again every 3 s, as the pool does for other clients. One look serves all of a cell's calls. Accepted calls do so too, where they never did.

| Option | Why not |
|---|---|
| Wait longer in the test | The product would still stall for as long as its owner has set `--timeout` |
| Tell the pool the highest nonce that needs the owner's word, and let it fill above that | It needs no timer. But kept calls expire and are discarded, so that number would have to follow the store, and the look is needed for the 503 anyway |

**Test.** `acknowledgements_behind_lost_ones_do_not_wait_for_the_timeout`, with a timeout of 600 s. It fails without the fix. The unsteady test passed with the fix as it stood, and was [then changed](../changed-tests.md#beside-bug-4720) for another race.

**Cost.** A timer for each call, and up to two small reads every 3 s for each cell whose calls wait that long.
