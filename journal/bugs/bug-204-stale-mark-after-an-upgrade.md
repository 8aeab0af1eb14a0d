# Bug 204: after an upgrade, a watch showed an old state as fresh for a whole outage

**How it showed.** A tester of the clients found it, on real nodes. A TypeScript `Cell` fetched an upgraded cell's module, and its links went dark before the next update. For the 26 s that were watched, its last word was an old count with `isStale: false`.

**Cause.** The fix of [bug 144](bug-144-decoded-by-another-module.md) begins the client's watch again after a fetch. The new watch has no last state to mark.

**Fix.** The `Cell` marks its last state as stale before it begins the watch again.

A first fix gave that mark only if the new watch was slow. A second tester found that it had made a wrong answer: the read that it had begun was handed over later as fresh, though the application had made a call meanwhile.

**Tests.** "and also if the links go dark just after it has been fetched", and "and the state after that mark is not older than a call that was made meanwhile".

**Cost.** Every upgrade shows as a moment of staleness.
