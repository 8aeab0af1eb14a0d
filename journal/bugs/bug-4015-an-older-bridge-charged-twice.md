# Bug 4015: an older bridge posted an entry under another key

**Found by** a tester. Version 16's bridge posted an entry of a cell that version 17 had created, and the answer was lost. The upgraded bridge posted it under another key.

**Cause.** [Version 17 changed the keys of new cells](bug-3073-a-cell-with-another-number.md), in a row that older bridges never read. Only a line of the changelog warned of it.

**Fix.** Every bridge since version 14 reads the tenant's lineage before it posts. Once a tenant has a cell with an `nth`, that row has a form which no earlier program decodes. A migration does the same for the cells of version 17.

| Other option | Why not |
|---|---|
| The SDK describes an outbox in a way that older bridges refuse | It protects no module that is not built again, and older `tess` and pages would refuse the module too |
| Store such a module in two rows, which version 16 cannot read and 17 can | Our best hope, since it would spare version 17. But that version reads a second row only after a full one |
| The new bridge holds entries that an older one may have posted | It cannot know of a bridge in another folder, and does not stop one that is rolled back |
| Nodes refuse the read | An older bridge's request is the same as a new one's |

**Test.** `an_older_bridge_cannot_read_the_lineage_of_a_tenant_whose_cells_have_a_count`, and `an_upgrade_shuts_out_older_bridges_only_where_a_cell_has_a_count` for the migration.

**Cost.** Version 17's bridge, whose keys are right, is refused too, and so is its `tess export`. Bridges must be upgraded first. Creating a named cell reads one more row.

**What is left.** An older bridge that was serving the cell when the network was upgraded has read the row already, and goes on until it stops. Nothing shows which entries it has posted.
