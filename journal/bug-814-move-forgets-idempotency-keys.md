# Bug 814: a move forgot the bridge's idempotency keys, so a repeat ordered twice

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** The same bridge, folder and key placed and charged a second order for a repeated request.

**Cause.** The store is kept under the network's id, and the bridge silently began an empty one.

**Fix.** The bridge also opens its key's stores of other networks. It gives a kept answer if the cell's lineage has that network, and the call ended by the export's height. A call that was left open, or ended later, gets 502. See [the decision on identity](moves-identity.md).

**Test.** `a_key_keeps_its_answer_through_two_moves_unless_its_call_may_not_have_been_carried`, and as a guard `a_key_is_new_on_a_network_to_which_its_tenant_has_not_moved`.

**Cost.** After a move, one more lookup for each new key, and one read for each repeat of an old one.

## A bridge without its store

The first guess was that it cannot know that it had one. The network can tell it:

| Sign | Shows |
|---|---|
| The store's first call to a cell has a nonce above 0 | The key has called that cell from another store |
| The tenant's lineage ends in a network of which the folder has no store | The tenant has moved, and a store may have stayed behind |

On either sign, a request with a new key gets 502, until the store has run for as long as an answer is kept, or `--forget-lost-keys` has been given. On the first, an outbox whose name has a generation also needs `posted_as`, as with a store of version 13 (bug 839). Other requests and outboxes go on.

A check at the start would need every cell, and subnets that may be down. A note in the key's file would change its format, and such files are often read-only. A key without a store proves nothing, since `tess whoami` makes it first.

**Tests.** `a_bridge_that_has_lost_its_store_takes_no_key_until_it_is_told_to` and `a_bridge_that_has_moved_without_its_store_takes_no_key`.

**Cost.** One more lookup for each stored call in a store's first day. A truly new bridge of a tenant that has moved needs the flag once.

**What remains.** An older copy of the store shows neither sign, nor does a new key on the same network.
