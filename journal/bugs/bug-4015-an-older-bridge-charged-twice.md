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

**Cost.** Version 17's bridge, whose keys are right, is refused too, and so is its `tess export`. Bridges must be [replaced with the network](bug-4282-a-bridge-could-not-be-upgraded-first.md). Creating a named cell reads one more row.

## A bridge that is running already

It has read the lineage, and goes on until it stops. The harm comes only when a newer bridge posts one of its entries. That also happens on a network of version 17, when that version's bridge takes over.

| Option | Verdict |
|---|---|
| Stop it by the cell's own row, which is all that it reads in each scan | Every older page and `tess` reads that row too. And stopping it leaves just the open entries that do the harm |
| Refuse its acknowledgements | It would post for ever, and leave more such entries |
| Post the open entries under the old keys | A second new bridge would use the new ones |
| Hold the open entries of every cell of version 17 | Every sound upgrade would stop payments |
| **Hold them if the folder shows an older bridge** | Chosen |

Stores of versions 16 and 17 are alike, but version 17 notes in its folder each cell that it serves. So when a store is first opened, it keeps a list of the cells that it had called. If one of those has a count, open entries and no note of version 17, its outbox is held until the owner deletes a file.
This release's notes are not empty, so that serving one outbox does not vouch for the cell's others. They were empty folders at first, which some tools leave out of a copy.

**Tests.** `entries_that_an_older_bridge_may_have_posted_under_other_keys_are_held` and `entries_that_version_17_has_posted_are_not_held`. They age a folder by hand. With the real programs, a bridge of version 16 ran through the upgrade and lost an answer. Its successor charged twice before this change, and now holds the entry. After version 17's bridge it goes on.

**Cost.** A row for each cell that an earlier release has called. An outbox that the older bridge never served is held too, if that bridge had called its cell.

**What is left.** A new bridge with another store cannot tell, and nor can one whose predecessor had neither called the cell nor acknowledged an entry. `entries_that_an_older_bridge_has_posted_are_held_by_one_with_another_store` is expected to fail.

## Another store

That test passes now. The chain shows that a cell is of version 17, since it has a count and no time of creation. [Any folder that has not served it holds it](../unknown-pasts.md), whether or not entries are open, since an older bridge may still be running. The store's list of called cells is deleted.
