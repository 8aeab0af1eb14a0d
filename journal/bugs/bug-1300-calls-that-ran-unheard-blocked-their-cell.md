# Bug 1300: 128 calls that ran unheard blocked their cell

**Found by** the tester of the clients, who tried [one record for each call](../one-record-for-each-call.md). No release had it.

**How it showed.** A full window of calls ran, and their answers were lost for longer than verdicts are kept. With one gateway in reach, every later call ended as `Unanswered`.

**Cause.** Since the fix of bug 855, given-up calls fill the window until the known nonce rises. The client read the nonce only when two sources said `NonceUsed`.

**Fix.** Calls that wait for room read the nonce themselves. Calls below it no longer count towards the limit of 256 either, nor take the turn of those that must still be sent.

**Test.** `calls that ran unheard leave the window ...` in `endings.test.ts`.

**Cost, and what else was considered.** At most one read a second for each cell whose window is stuck. A read at the first `NonceUsed` would let one liar cause a read for every call, and does nothing if the source is silent about old calls.
