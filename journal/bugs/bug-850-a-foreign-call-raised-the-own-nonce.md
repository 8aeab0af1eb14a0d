# Bug 850: resending another key's call blocked the client's own

**Found by** the tester of the clients.

**How it showed.** After Bob's client had resent Ann's call, Bob's calls to that cell waited for ever, also after a restart.

**Cause.** Any call's ending raised the stored nonce, whoever had signed it.

**Fix.** Only a call of the client's own key and network takes part in its nonces, its order and its window. `NonceUsed` is checked against the call's own sender. In Rust, a foreign call no longer sends the client's given-up calls.

**Test.** `another key's call takes none of this one's nonces` in `endings.test.ts`.

**Cost, and what else was considered.** Nothing. A nonce that an earlier release has already raised stays too high, as after a restore; this change does not lower it.
