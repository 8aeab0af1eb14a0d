# Bug 4320: an older `tess sealing destroy` missed a person's key

**Found by** a reader of the changelog. Versions 15 and 16 said "there is no key" of a person whose key is in a pack. With an older key beside it, they would have claimed an erasure.

**Cause.** They take a pack for a damaged file, and pass over those.

**Fix.** They pass over no other error. So a keyring with packs has a folder that is named as a key, which they fail to read. Version 17 looks for that name in a pack that does not exist, and so goes on working.

**Rejected.** A new form of the salt: they pass over a damaged salt too.

**Test.** `a_program_from_before_version_17_cannot_search_a_folder_that_has_packs`.

**What is left.** A keyring of version 17 gets the folder only with its next new key.

## Any use of the keyring

Reading a pack now makes the folder too, at the cost of one system call, and that test passes. A keyring that no later release has ever read is as version 17 left it, and no code of ours has run there.
