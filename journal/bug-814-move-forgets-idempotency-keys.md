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

## An older copy of the store

It showed neither sign, so a request that came after the copy ran again. The first sign is now general: for each cell the store keeps the nonce after its highest call, written together with that call.
If the key's next nonce is ever above that, the store has missed a call, and new keys for that cell get 502 for the next 24 hours of running. A new store is the case in which that nonce is 0.

A store of version 14 did not keep these nonces, and its answers cannot give them, since calls without a key leave none. So it takes each cell's nonce on trust once, as a store does after `--forget-lost-keys`.

**Tests.** `a_bridge_with_an_older_copy_of_its_store_takes_no_new_key_until_it_is_told_to` and `a_new_store_of_version_14_goes_on_doubting_the_cells_that_it_did`.

**Cost.** A row of about 60 bytes for each cell that the bridge has ever called. A call that anything else signs with the bridge's key, which the manual forbids, now has the same effect as a missed one.

## What remains

| Case | Why the bridge cannot know |
|---|---|
| A new key | It looks just like a second bridge, whose idempotency keys are its own. Answering from other keys' stores in the folder would give one server another's answers, and opening them would lock their bridges out. `a_bridge_with_a_new_key_runs_no_request_again` is expected to fail |
| A cell's nonce is being taken on trust | See above |
