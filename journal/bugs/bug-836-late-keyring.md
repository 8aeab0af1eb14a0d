# Bug 836: one new buyer defeated the guard against a missing keyring

**Found by** the tester of moves and the bridge. `serve` started before the keyring was copied. Once anyone joined, earlier buyers' charges went without their cards, and were declined for good.

**Cause.** An absent file meant "erased", if only the folder had a salt.

**Fix.** `destroy` leaves a marker, and an entry whose key has neither a file nor a marker waits. `destroy` also finds a person's keys by their contents, so it works after two folders have been merged. See [the design](../states-of-a-sealing-key.md).

**Test:** `bridge::outboxes::an_entry_whose_key_is_missing_or_damaged_waits_alone_until_the_key_is_restored_or_given_up`, and `keyring::tests`.

**Cost.** `destroy` reads every key's file. An entry with a made-up key's id waits until the tenant gives that id up.

## Keys of version 13

In a folder that version 13 began, an absent key of that time still counted as erased, so a partial copy had good cards declined. That exception is deleted, in the box office too.
A key that version 13 did destroy now holds its entries until one `destroy --id`, which is a wait and not a loss. The test is `an_absent_key_of_version_13_is_missing_until_it_is_given_up`.
