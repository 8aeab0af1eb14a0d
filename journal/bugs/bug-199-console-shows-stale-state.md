# Bug 199: the console did not mark a cell's state as stale

**How it showed.** A tester of the clients stalled a subnet. For 27 s the console showed a cell's old state under "✓ verified".

**Cause.** The console dropped a read's `isStale`, and showed its last answer unchanged while the next read waited.

**Fix.** The panel says "stale: as it was at height ..." if the read was stale, or once it is 5 s old, as a watch does (rule F8).

**Test.** "the console marks a cell's state as stale while its subnet has no quorum", seen to fail without the fix. The tester's case now shows the mark.

**Cost.** A console whose reads take over 4 s shows the mark between them.

**Independent attack.** It held in Chromium.
