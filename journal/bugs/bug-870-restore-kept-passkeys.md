# Bug 870: a restore kept a stranger's passkey

**Found by** the tester of the box office. The finder of a lost phone added a first passkey, which needs no approval. After `gatehouse restore` the finder signed in and was admitted, and the buyer could not add a passkey of her own.

**Cause.** `restore` changed the holder and left `PASSKEYS`. It was written for an account that has none, and nothing checked that.

**Fix.** `restore` removes the account's passkeys. Refusing such an account instead would have left it with the finder for good.

**What is left.** Until the restore the finder is the holder, and can replace the card and the address. The cell cannot tell that from the buyer doing so. The guide says to have a restored buyer give both again.

**Test.** `a_restore_voids_the_passkey_that_a_lost_phones_finder_has_added`.

**Cost.** A restored buyer who had a passkey adds it again.

**The test of what is left** is `a_full_store_takes_every_sign_in`.
