# Bug 204: after an upgrade, a watch showed an old state as fresh for a whole outage

**How it showed.** A tester of the clients found it, on real nodes. A TypeScript `Cell` fetched an upgraded cell's module, and its links went dark before the next update. For the 26 s that were watched, its last word was an old count with `isStale: false`.

**Cause.** The fix of [bug 144](bug-144-decoded-by-another-module.md) begins the client's watch again after a fetch. The new watch has no last state to mark.

**Fix.** The `Cell` marks its own last state as stale if the new watch gives nothing for a second, as it does during the fetch.

**Test.** "and also if the links go dark just after it has been fetched".

**Cost.** On a slow link, an upgrade can show as a moment of staleness.
