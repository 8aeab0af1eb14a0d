# Bug 138: `tess up` overwrote a real network's `operator.key`

**How it showed.** A tester of the operator's tools found it. `tess keygen --operator` leaves its key in `.tess`, which has no network file until the ceremony is over. A `tess up` or `tess dev` there replaced the key without a word.

**Cause.** A folder without `network.json` was taken to be empty, so that a launcher could deal again after one that had been killed.

**Fix.** Dealing refuses a folder that has `operator.key` or `nodes`. It writes its own keys in `network.draft`, which the next try may delete, and moves them into place at the end.

**Tests.** `a_local_network_is_never_made_over_a_real_ones_keys` fails without the fix. `but_it_is_over_what_a_launcher_left_that_was_killed_while_it_dealt` keeps the old convenience.

**Cost.** A launcher that is killed between its last three renames leaves a folder that has to be deleted by hand.

**Independent attack.** In a second tester's rerun the key was kept, also under `tess dev` and in a founded network's folders. None of 80 launchers that were killed at random left a folder between the renames.
