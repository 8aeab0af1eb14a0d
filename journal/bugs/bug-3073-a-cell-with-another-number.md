# Bug 3073: an outbox whose cell gets another number charges again

**Found by** reading, while [payments were given names](../named-payments.md).

**How it showed.** A restore lost the creation of a cell that has an outbox, after one of its entries was paid. Other creations were lost too, so the cell came back with another number, and its entry was posted under another `Idempotency-Key`.
The first test showed the opposite harm as well: two shops that swapped numbers swapped keys, so each got the other's "paid".

**Cause.** A cell's number was a counter, and counters are what a restore changes. It got into a payment by three ways: the bridge's key, the id of a call to that cell, and a name with a `CellId` in it, which the manual advised and the auction house uses.

**Fix,** in three parts.

1. A named cell's entry in the catalog has `nth`, which counts the cells that have had its name. The key has the subnet, the name and `nth`. An entry of version 16 has no count, so its cell keeps the old keys for life, and no outbox's row needs a mark.
   The bridge reads that entry at the height of each page, since a restore can give a number to another cell while it runs.
2. A member's number is a hash of its name and `nth`.
3. The bridge notes which cells of a name it has served, and posts nothing if the count has gone back.

| Option | Verdict |
|---|---|
| A mark in the module's interface, with a row for older entries | Deployed modules would keep the fault, and Gatehouse makes its own ids |
| Part 1 alone | Our first plan. A call to a member that is sent again names the old number, which by then is another member of the same module. It used to run there under its old key, and would now have been charged again |
| Part 2 alone | It needs no change in the bridge or in exports. But two names among 65,000 are likely to share a number, and then the order of their creation decides. The owner's cells need small numbers, since cells work out each other's |
| The name, with no count | A new cell would get a deleted one's "paid" |
| The call that created the cell | Racers for a name are the usual case, and another of them wins the second time |
| Count only cells that have an outbox | It saves 40 bytes for each deleted name, but every creation would parse its module's schema, and an upgrade can add an outbox |
| Remember every id that a name's cells have used | It is the narrowest count, for about 45 bytes a payment that no deletion frees |
| `nth` in a row of its own | No older reader would notice it, so an older `tess export` would silently drop it and change the keys. Now that fails |

**What no platform can know.** Let one call create `a`, which pays and is deleted, and another create `b` under the same name. A restore loses all that, and only the second call is made again. The chain is then the same as if that call had won the race to create `a`.
The two cases need different keys. So the bridge, which outlasts the restore, refuses to guess (part 3). A bridge with a new folder cannot notice, and [SECURITY.md](../../SECURITY.md#limits) says so.
Likewise a cell that version 16 created after the last backup comes back as one of version 17, so the changelog asks for a new backup.

**Cost.** A deleted member leaves 24 bytes, and its name 40, where it left nothing. A creation reads one more row.

**Tests.** `bridge::renumbering`, all three of which failed before, and `payer::tests` for the keys of version 16.
By hand, an entry that version 16's bridge had posted kept its key through `tess up` of version 17, an upgrade of its cell, and a bridge with a new folder.

## A lost cell that comes back with other keys

That is one without a name, one of version 16, or one that is deployed on another subnet. The bridge now notes, for each outbox in its settings, whose entries it has posted and at which block. If the cell has other keys and the chain lacks that block, it holds the outbox until the owner deletes the note. The test is `entries_are_held_if_a_restore_has_lost_the_cell_that_was_served`.
It cannot notice if the settings are changed to name the cell in another way. [Bug 4015](bug-4015-an-older-bridge-charged-twice.md) has older bridges.

## Any folder, and any settings

Notes are now named by the outbox's keys, and [one that is missing after a restore means a hold](../unknown-pasts.md). The tests are `entries_of_a_lost_cell_are_held_though_the_settings_now_name_it_in_another_way`, and those of `unknown_pasts.rs`.
