# Bug 737: after a restore of the whole network, no call crossed between subnets

**How it showed.** The tester of epochs restored two subnets with key folders that were copied before the last handover. Both served, but their streams never moved.

**Cause.** A subnet believes another's new keys only on the proof of its epoch, and nobody had that any longer.

**Fix.** A backup keeps that proof, as `epoch-proof-N`, from the new path `/epochs` of the admin port. `tess verify` checks it, and `tess restore` puts it in the key folder, from where it spreads as usual.

**Test.** `restores::calls_cross_between_subnets_after_a_restore_from_key_folders_that_predate_the_handover`.

**Cost.** One small file in a backup for each epoch.

**What remains.** A backup of an older release has no proof until it is refreshed. Renewing the shares mends a subnet that was restored from one. Taking a certified read of the epoch's row as a proof would cover those, but it adds a second kind
of proof to an exchange whose encoding is frozen.

Version 16 no longer refreshes such a backup ([bug 235](bug-235-another-chain-adopted.md)), so the changelog asks for a new one. What remains loses nothing and gives no wrong answer: messages wait in their streams until the shares are renewed.
