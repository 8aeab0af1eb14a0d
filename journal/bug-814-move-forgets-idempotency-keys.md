# Bug 814: a move forgot the bridge's idempotency keys, so a repeat ordered twice

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** The same bridge, folder and key placed and charged a second order for a repeated request.

**Cause.** The store is kept under the network's id, and the bridge silently began an empty one.

**Fix.** The bridge also opens its key's stores of other networks. It gives a kept answer if the cell's lineage has that network, and the call ended by the export's height. A call that was left open, or ended later, gets 502. See [the decision on identity](moves-identity.md).

**Test.** `a_key_keeps_its_answer_through_two_moves_unless_its_call_may_not_have_been_carried`, and as a guard `a_key_is_new_on_a_network_to_which_its_tenant_has_not_moved`.

**Cost.** After a move, one more lookup for each new key, and one read for each repeat of an old one.

**What remains.** A bridge that is given a new folder without `client/` has lost its store, as on one network, and cannot know that it had one.
