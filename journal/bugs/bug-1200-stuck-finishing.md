# Bug 1200: a device that had lost its account stuck at "Finishing your last request…"

**Found by** the tester of the box office's fixes. A phone was signed out with an order unsent. After a reload its buttons stayed disabled, so it could neither sign in nor join.

**Cause.** The fix of [bug 895](bug-895-refusal-lost-by-a-reload.md) waited for stored calls as soon as the page opened, and a key without an account gets no pass to send them with.

**Fix.** They are taken up only once the device has an account.

**Test.** "a device that has lost its account with an order unsent can still sign in or join".

**Cost.** None.
