# Bug 1241: a refresh that could not write made a good backup fail `verify`

**How it showed.** The tester of the operator's tools refreshed a backup of version 13, from after a resharing, with no room to write. It then neither verified nor restored.

**Cause.** The epoch's proof was written in place. That seemed safe, as a proof comes before its state. But an older backup already has a state of that epoch, so the empty file counted as its damaged proof.

**Fix.** The proof is written to a draft and renamed, by the code that writes `owner.json`.

**Test.** `restores::a_refresh_that_cannot_write_its_proof_leaves_an_older_backup_whole`.

**Cost.** None.

**Considered.** Taking an empty proof for none would miss one that was half written, and would hide real damage.
