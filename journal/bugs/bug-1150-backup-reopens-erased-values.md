# Bug 1150: a restored keyring opened erased values

**Found** by the tester of the fixes to moves and the bridge, as a lead from the code. The test below confirmed it.

**Cause.** Only an absent key's marker was looked at, so copying a whole backup over the folder, to restore one key, undid every erasure since.

**Fix.** A marker outweighs a file. The file still holds the secret, so its person is listed until `destroy` is run again. A read deletes nothing.

**Test.** `keyring::tests::an_erased_key_that_a_backup_brings_back_opens_and_seals_nothing`.

**Cost.** One more look at the folder for each field that is opened.
