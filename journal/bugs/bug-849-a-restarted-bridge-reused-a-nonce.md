# Bug 849: a restarted bridge signed with a used nonce

**Found by** the tester of moves and the bridge.

**How it showed.** After a restart, a good request got 502 for good.

**Cause.** The bridge resends its open calls while it reads its next nonce. An outcome that came first was forgotten, since the nonce was not yet known, and the read could be older than that outcome.

**Fix.** Until a cell's nonce is read, the Rust client keeps the least that it can be, and takes the higher of the two.

**Test.** `a_nonce_that_settles_before_the_next_is_known_is_not_used_again`.

**Cost, and what else was considered.** An empty map in each client; the saved format is the same. Taking the outcome's nonce as the answer was rejected, since an old call says nothing of later ones.
