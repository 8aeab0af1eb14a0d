# Bug 4071: `serve` did not start on some backups of its folder

**Found by** a tester. 7 of 180 backups by `tar` during a sale had a torn copy of the bridge's store.

**Cause.** The bridge rightly refuses a damaged store, and nothing said that Gatehouse can do without it.

**Fix.** `serve` renames such a store, and starts the bridge again. Our first fix went by the error, and the test showed that some damage makes the database panic, so that counts too. The office's calls may all be repeated, and none has an idempotency key. Deleting the store at every start was rejected, since its lock keeps a second `serve` out.

**Test.** "`serve` starts on a copy of its folder that has caught the bridge's store in a change".
