# Bug 1982: a move that was called off ran one idempotency key twice

**Found by** the tester of the clients, on real processes.

**How it showed.** The bridge took an order on the new network, and the old network's file was put back. The repeat was signed again, and charged again.

**Cause.** The bridge found the key in the other network's store, and ignored it, since that network was not in the present one's lineage. A lineage only looks backwards.

**Fix.** With a cell's first call under a key, the store notes that cell's origin. A key in another network's store gets 502 if the two cells have one origin. That also covers two imports of one export.
Refusing every key that any other store has was considered, but it would break a folder that serves unrelated networks in turn.

**Test.** `a_key_that_was_used_after_a_move_that_is_called_off_does_not_run_again`.

**Cost.** One read of the lineage in each run, for each subnet and tenant. A key that was used on a rehearsal's copy is not new on the real network. A store that only version 14 has written has no origins.

## A store without origins

It used to count as unrelated, and now counts as related. So a folder that version 14 used for two unrelated networks gets 502 for a key that both have had, until that answer is 24 hours old. A false 502 is the lesser harm.
The test is `a_key_in_a_store_of_version_14_does_not_run_again_on_another_copy_of_the_tenant`.
