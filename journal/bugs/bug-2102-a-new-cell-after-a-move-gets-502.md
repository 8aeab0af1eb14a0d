# Bug 2102: a cell that is created after a move gets a false 502

**Found by** the tester of the shop, on real processes.

**How it showed.** A tenant moved with its bridge's whole store, which was under a day old. A keyed request to a cell that was created afterwards got 502, though no earlier one could have run.

**Cause.** Since [bug 1983](bug-1983-a-move-ended-the-guard-against-a-lost-store.md), `has_moved_without` distrusted new stores that had never called the cell. It did not know whether the cell was on the former network.

Neither the lineage nor the cell's entry in the catalog says whether it was imported.

| Option, none built | Why not |
|---|---|
| Trust a new store that has called some other cell without doubt | A lost store may have called only this one, which is bug 1983 again |
| Record the highest cell number in each departure | An owner may choose a lower number later, so it covers only most cells. It also changes a stored row and the export's file |
| Have the import mark each cell that it makes | This looks right. It changes a stored row, and all cells of a tenant that version 14 imported must count as marked |

**Fix.** None of those. [Exports carry nonces](bug-814-move-forgets-idempotency-keys.md#what-is-not-recorded-is-not-trusted), so a nonce of 0 proves that the key has never called the cell, and that rule is deleted.
After an older export every cell needs `--forget-lost-keys` once, which then covers later cells too.

**Test.** `a_cell_that_is_created_after_a_move_takes_new_keys`.
