# Bug 2009: the office mixed up lasting and passing errors

**Found by** the tester of the clients, by reading.

**How it showed.** Neither case was seen on real nodes. A device that had just been given an account could be refused its pass, and a sign-in that failed in the cell was repeated for a minute, and then blamed on the connection.

**Cause.** The bridge's node may be behind the device's, and a page does not repeat a 403. And the verdict `failed` became a 503, which a page does repeat.

**Fix.** The device sends the height that it has seen, and the office answers 503 if it finds nothing in an older state. A failure is a 403 with its cause.

**Test.** "a pass is not refused from a state that is older than the device has seen". The failure has none.

**Cost.** After a restore, a device whose account was lost may ask for a minute before it gives up.
