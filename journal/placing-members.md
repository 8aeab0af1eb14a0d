# Members on a new subnet (not built)

**The problem.** A name's hash picks its *home* from [a family's fixed list of subnets](cell-life.md#names). So an added subnet takes no member of an existing family, and a hot or full subnet cannot be relieved.
An owner should say where new members go, while names still find the old ones, and no name may ever have two cells.

The options were only judged by cases.

| Option | Verdict |
|---|---|
| Change the list | Old names would hash elsewhere, and get a second cell |
| The home stays the directory, and its entry points to the member's subnet | A lookup asks at most two subnets. But creation and deletion change two subnets, so each needs a pending state, and a restore of either leaves a pointer without a cell, or a cell without a pointer |
| Keep every list that the family has had. A request visits the name's home in each, oldest first, and creates only in the newest | No subnet holds a name for another, so deletion and exports stay as they are. Each list adds a step to a creation, and a parallel read to a lookup. The owner's change must reach the old homes before the new ones create. We would try this first |

**What neither solves.** Restore an old home to before the owner's change. It takes itself for the name's only home, and creates a second cell beside the one on the new subnet. Both would pay, and [a payment's key](bug-3073-a-cell-with-another-number.md) has the subnet in it.
One way is for a restored manager to create no member until the tenant's other subnets have told it their lists. Creations would then wait for every subnet after a restore. The test of that case should come first.

**What it touches.** A `Family` is stored in the catalog and in exports, and travels in the owner's orders and in introductions, so all four need a migration. Both clients and `tess` work out a name's home, as do `tess family` and `tess deploy --all`.
