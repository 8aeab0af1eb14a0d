# Bug 4320: an older `tess sealing destroy` missed a person's key

**Found by** a reader of the changelog. Versions 15 and 16 said "there is no key" of a person whose key is in a pack. With an older key beside it, they would have claimed an erasure.

**Cause.** They take a pack for a damaged file, and pass over those.

**Fix.** They pass over no other error. So a keyring with packs has a folder that is named as a key, which they fail to read. Version 17 looks for that name in a pack that does not exist, and so goes on working.

**Rejected.** A new form of the salt: they pass over a damaged salt too.

**Test.** `a_program_from_before_version_17_cannot_search_a_folder_that_has_packs`.

**What is left.** A keyring of version 17 gets the folder only with its next new key.

**The test of what is left** is `a_keyring_of_version_17_shuts_older_programs_out_though_it_has_had_no_new_key`.
