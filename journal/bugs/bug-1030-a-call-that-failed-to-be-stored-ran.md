# Bug 1030: a call that ended with a storage error ran with the next

**Found by** the tester of the clients.

**How it showed.** One `fsync` of a `folder()` failed after the rename. The user tried again, and paid 1,000 for 500.

**Cause.** A write that throws was taken to have had no effect.

**Fix.** The store's error is given only if the write never began, or the item is read back without the call. Otherwise the call is unknown, keeps its nonce, and is stored again before it is sent. A call whose durable copy was saved goes on.

**Test.** `each step of a call takes effect and then fails ...` in `endings.test.ts`.

**Cost, and what else was considered.** A call that IndexedDB fails to save is now unknown, and runs once it can be saved. Taking the call back was rejected: that write can fail too, and another tab may have seen the call.
