# The stages of an import

**Current.**

**The problem.** An import spans blocks and subnets, so it cannot be atomic. It had one flag, and closed the tenant with a pretended pass policy. Calls and timers ran on
half a tenant, and half an abandonment looked like half an import (bugs 806, 811, 812, 815, 818, 1043 and 1045).

    begin_import -> Loading -> (last part) Loaded -> (end_import) Ended
                       '-> (abandon_import) Abandoning -> no row

The flag's two values are the first two stages, so no state is migrated. `tess` ends no subnet until all are loaded and read back.

| Question | Chosen | Rejected |
|---|---|---|
| Closing the tenant | A flag in its account, read from the import's row | A suspension, which is the operator's to lift, and also shuts the manager. A policy with an issuer that nobody has, which lets the owner and other tenants through |
| What a client is told | A new rejection, `Importing` | `Overloaded` and `Suspended`, which name a false cause. `UnknownCell`, on which clients look for a deletion |
| Beginning and ending | Methods of their own | Further parts, which would renumber those of an import that is open at the upgrade |
| Proving the result | Reading it back while it is closed | A running digest in the row, which would have shown the right value in bug 806 too, since it sums what was taken and not what is there |
| The height of that read | The newest, page by page, since nothing changes | A retained one. It lasts two minutes, so a thin link could never open a large tenant |

**Cost.** Two more calls for each subnet, and one read of the tenant. That was not measured. Exports read several times faster than imports write.
