# Bug 732: restored nodes outvoted a running survivor

**How it showed.** The tester of the operator's tools restored three nodes of four from a backup that was a minute old. They served 5 where 505 was saved, and the survivor stopped as being on another chain.

**Cause.** A restored folder looked like a restarted one, so three of them vouched for each other.

**Fix.** [Rule `start.restored`](../restores.md).

**Test.** `restores::restored_nodes_wait_for_a_survivor_and_take_its_calls`, its two neighbours, and `any_mix_of_backups_resharings_and_losses_keeps_every_call_that_it_should`. In the tester's case the three now fetch 20 MB from the survivor, and serve 505.

**Cost.** A whole subnet serves only once every member has started, or the operators have said that one is gone.
