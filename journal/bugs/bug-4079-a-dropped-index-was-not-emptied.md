# Bug 4079: `dropped` did not empty the index of an idle cell

**Found by** a tester.

**How it showed.** The index kept its entries, so the release that left it out was refused.

**Cause.** Only a write to the map, or a call of `build`, set the first timer.

**Fix.** [The upgrade sets it](../indexes.md#replicas-decide-when-an-index-is-out-of-date), for builds too.

**Tests.** `a_dropped_index_is_emptied_in_an_idle_cell_and_when_storage_is_full`, and `an_index_that_is_ready_equals_a_scan_after_any_releases_and_writes`.

**Cost.** The upgrade needs storage for that timer. With none left it is refused, unless `on_every_upgrade` calls `build`, which frees some first.
