# Bug 806: an import after a stopped `--abandon` lost rows, and printed the right digest

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** `tess import --abandon` was interrupted. The next import reported 200,000 rows, and 180,563 were there.

**Cause.** Abandoning frees rows over many calls, but kept the count of parts until the last. The next import went on from that count, and printed the file's own digest.

**Fix.** The first call marks the import as abandoning, and it then takes no part. `tess import` finishes that and begins anew. Before it opens the tenant, it reads all of it back and compares counts and digests. Version 13 left no mark, so an import that it began also starts again, unless it has made cells. See [the decision on an import's stages](../moves-import-stages.md).

**Test.** `a_half_abandoned_import_takes_nothing_more_and_leaves_only_the_owners_pass_policy`.

**Cost.** An import reads the tenant once more.

**Changed test.** `interrupt_an_import` waited for the import's row, which now appears before any part. It waits for a part, so that it stops the import where it did.

**What remains.** An import that version 13 left open after its first cell, and that has lost rows or run calls, fails the comparison and stays closed. Finish or abandon imports before upgrading.
