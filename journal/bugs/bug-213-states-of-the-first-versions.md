# Bug 213: no later release could open a state of version 1 or 2

**How it showed.** A backup of 76d73a8 was restored by 34bf4dbb without complaint, and the node then panicked at each start: "only this
code writes rows".

**Cause.** Version 3 changed two stored rows in the middle. The last block got opinions in place of a list of failing makers, and a tenant's
usage got a count of modules. No test opened an older state ([old data](../old-data.md)).

**Fix.** The migration rewrites both rows. That alone is not enough, since the state's certificate names the hash of its last block, and
the next block must follow that hash. A new certificate would need n - f nodes to agree before consensus can start. So the old block is read into
today's `Block` without loss, and `Block::hash` hashes such a block in its old encoding. Only a block that maps back exactly is hashed so. Otherwise
two blocks could share a hash, and one signature would pass for an equivocation.

**What stays.** Version 1 has no `stop_at`, so a real network of it moves through backups. Proofs against liars of versions 1 and 2 stay
in their folders, but are no longer shown. Version 1 did not count log lines as storage, and the migration does not count them either.

**Tests.** `old_data::stopped::backups_of_version_1_restore_every_row_and_message`, and
`an_old_block_keeps_its_hash_and_no_altered_copy_has_it`. Version 2's rows were only compared with version 1's by reading.
