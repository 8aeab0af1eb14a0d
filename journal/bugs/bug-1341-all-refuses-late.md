# Bug 1341: `deploy --all` upgrades small cells, and only then refuses a large one

**Who found it.** The tester of [the single upgrade through kept modules](../one-upgrade-through-kept-modules.md).

**How it showed.** Release 2 converts a map and edits a row of it in a handler, and release 3 converts it again. `--all` passed its check, upgraded a small cell, and refused a large one after copying it.

**Cause.** The check passes a cell with a large map without trying its handlers. Small cells take another way, in which that handler may run.

**Fix.** The check always runs the handlers. The maps that it has not copied whole are fenced too, so no handler's result rests on missing rows. One that uses such a map gets it stage by stage, [if it is small](bug-1340-small-map-fenced.md).
If it is large, the check fails where the upgrade would fence it too, and otherwise passes.

Running handlers on the partial copy, and counting only a broken fence, was the first idea. A handler that misses a row may take another branch, and every other failure would have been thrown away.

**Test.** `no_cell_changes_if_a_large_one_is_certain_to_be_refused`.

**Cost.** A check may take another message's gas.
