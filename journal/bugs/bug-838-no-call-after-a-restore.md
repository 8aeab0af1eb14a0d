# Bug 838: after a restore, a client could never call a cell again

**Found by** the tester of the clients.

**How it showed.** A user had called since the backup. After the restore every call of hers to that cell ended as unknown, in TypeScript and in Rust, through any number of restarts.

**Cause.** A stored nonce only rises, so each new call waited behind nonces that no call had any longer.

**Fix.** Rule `nonce.lost`: a call that has waited 3 s has the nonce read, and the client fills the gap with calls that fail. [The options](../clients-after-a-restore.md) include the one first planned, which was to lower the nonce.
`tess` keeps no nonces, and never had the bug.

**Test.** `a_call_runs_though_a_restore_has_lost_the_six_hundred_before_it`, and "... calls again after a restore has lost its calls" in `endings.test.ts`. Beside each, a test shows that an accepted call keeps its nonce.

**Cost.** One small read for each user and cell, every few seconds while a call waits. A pool has at most 16 of them under way for a subnet. After a restore, one failed call for each lost one, which counts as the tenant's usage.
