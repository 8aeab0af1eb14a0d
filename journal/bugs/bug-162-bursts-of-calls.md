# Bug 162: of 2,000 calls made at once by one TypeScript client, none ran

**How it showed.** A tester of the clients made them on a healthy, idle subnet. The program's thread was held for 32 s, and then every call ended as unknown.

**Cause.** Each call parsed and hashed every call in flight, twice, and all were signed in one chain of microtasks. The first one's wait was over before a socket could open, and by [bug 150](bug-150-stuck-behind-a-call.md) nobody sent it again.

**Fix** (rule N4 of [the client policy](../../docs/design/client-policy.md#nonces)). Storing and sending a call also take work for each earlier one, so their number is bounded: at most 128 calls to a cell are being sent that have not started, and the rest wait unsigned.
A stored call is parsed only once. The Rust client keeps its calls in memory, and the driver's buyers make only a few.

**Test.** "a burst of calls is signed only as fast as verdicts come, and all of it is answered", seen to fail without the fix. It counts calls, and not time.

**Cost.** One client gets at most 128 calls to a cell started in each round trip. The end of a burst that takes longer than its wait fails with `Unanswered`, and cannot run.

**Independent attack.** Up to 6,000 calls to one cell all replied, as did 2,000 with `folder()`. Spread over many cells, the bug remains (see below).

**Many cells.** Of 6,000 calls to 48 cells none ran, and the thread was held for over a minute. The bound was for each cell, but a call costs work for those to all cells. Now about 256 unstarted calls are being sent in all, though each cell may always have one,
and the event loop runs after every 128 signatures. The same 6,000 then all replied in 12 s, and the thread was never held for 0.4 s. "so is a burst over many cells, which holds up neither the thread nor a call to another cell" was seen to fail without that.
The cost: while 256 calls are stuck, each other cell gets one call started in each round trip. With `folder()` the disk sets the pace: on a busy one, 592 of 2,000 calls ended with `Unanswered`, unsigned, and the thread was held for up to 6 s.
