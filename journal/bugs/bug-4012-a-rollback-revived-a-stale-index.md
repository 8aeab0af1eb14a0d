# Bug 4012: a rollback revived a stale index

**Found by** a tester.

**How it showed.** A release moved an index to another map, and was rolled back before that map was written. The index said `Ready`, and lacked every write to its own map meanwhile.

**Cause.** Only a write to the map that had the index changed its state. A module cannot tell which modules ran between two of its own turns.

**Fix.** [Replicas delete the state](../indexes.md#replicas-decide-when-an-index-is-out-of-date) in any upgrade whose two modules do not list the index for the same map. That also covers a release that keeps the index's rows as plain items.

**Test.** `an_index_that_is_ready_equals_a_scan_after_any_releases_and_writes`.

**Cost.** An upgrade reads up to three rows for each index. One that adds an index to a map with rows always begins the build, so going back from it needs a release with `dropped`.
