# Bug 870: a restore kept a stranger's passkey

**Found by** the tester of the box office. The finder of a lost phone added a first passkey, which needs no approval. After `gatehouse restore` the finder signed in and was admitted, and the buyer could not add a passkey of her own.

**Cause.** `restore` changed the holder and left `PASSKEYS`. It was written for an account that has none, and nothing checked that.

**Fix.** `restore` removes the account's passkeys. Refusing such an account instead would have left it with the finder for good.

**What is left.** Until the restore the finder is the holder, and can replace the card and the address. The cell cannot tell that from the buyer doing so. The guide says to have a restored buyer give both again.

**Test.** `a_restore_voids_the_passkey_that_a_lost_phones_finder_has_added`.

**Cost.** A restored buyer who had a passkey adds it again.

## Room of one's own

A full store lent sign-ins 64 KiB in all, so one buyer could use up everyone's, and a lost device's codes then stayed good. Each order now stores a row of padding for its buyer, which only a sign-in or a restore of that account frees. It is used once the loans have run out, since those are made up for while the store has room.

**Test.** `a_full_store_lets_each_buyer_with_tickets_change_devices_whatever_others_have_used`.

**Cost.** About 230 bytes for each buyer who orders, which is 115 MB if each of the largest venue's tickets has its own buyer.

**What is left.** A buyer's second change of device without an order in between, and orders from before version 20. Each new key leaves a nonce for good, so no fixed room takes every sign-in.
A sign-in could void the old codes and keep no room for that nonce. But its buyer could then make no new codes, and would be shut out for having opened a second device. `a_full_store_takes_every_sign_in` is expected to fail.
