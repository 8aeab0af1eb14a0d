# Bug 2004: a watch's interval could end the program

**Found by** the tester of the clients.

**How it showed.** With `everyMs` NaN or Infinity, an error passed the caller's `try`.

**Cause.** The number was first looked at when a socket opened. One below 0 or above a `u32` wrapped round.

**Fix.** `watch` throws a `RangeError` for all four, as it does for a bad `limit`.

**Test.** "a watch refuses an interval that cannot be sent".

**Cost.** None.
