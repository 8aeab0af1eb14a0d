# Bug 1027: stopping a bridge erased the seen height of an added subnet

**Found by** the tester of the clients.

**How it showed.** `seen.json` went from `[10,17]` to `[10]`, and `tess read` then accepted height 16.

**Cause.** `zip` cut the saved list to the subnets that the run knew. Loading the list had the same `zip`.

**Fix.** Both keep the whole list.

**Test.** `a_run_keeps_the_heights_of_subnets_that_it_does_not_know`.

**Cost, and what else was considered.** Nothing.
