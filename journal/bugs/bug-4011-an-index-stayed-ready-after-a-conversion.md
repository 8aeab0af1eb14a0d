# Bug 4011: an index stayed ready after a conversion of its map

**Found by** a tester.

**How it showed.** One release had `after(to_pence)` before it had that conversion. When the conversion came, the index kept the old prices and a removed row, and said `Ready`.

**Cause.** The index counted as current if its state had the same words as its source. Nothing tied those words to what had run.

**Fix.** Replicas know which conversions run, so [they decide](../indexes.md#replicas-decide-when-an-index-is-out-of-date), and the words are gone. An index of an older module is not listed in its schema, so its first upgrade to a module of this release builds it again.

To refuse an `after` that names no conversion would have mended this case. It would have left [bug 4012](bug-4012-a-rollback-revived-a-stale-index.md), and a state that still told clients `Ready` between a conversion and the next write.

**Test.** `an_index_that_is_ready_equals_a_scan_after_any_releases_and_writes`. A module built with version 17 was also made stale on four real nodes, and was right after its upgrade.

**Cost.** Each existing index is built once more, and cannot be read meanwhile. A cell that is not upgraded keeps its old code and that code's faults.
