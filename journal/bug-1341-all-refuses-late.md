# Bug 1341: `deploy --all` upgrades small cells, and only then refuses a large one

**Open.** Found by the tester of [the single upgrade through kept modules](one-upgrade-through-kept-modules.md).

**How it showed.** Release 2 converts a map and edits a row of it in a handler, and release 3 converts it again. `--all` passed its check, upgraded a small cell, and refused a large one after copying it.

**Cause.** The check passes a cell with a large map without trying its handlers. Small cells take another way, in which that handler may run.

**To try.** Run the handlers on the check's partial copy, and count only the use of a map that is being copied as a failure. Nothing has been tried, and it has no test yet.
