# Bug 2040: another tenant's call wedged an import for good

**Found by** the tester of the operator's tools, unplanned, in a random run. Moving two tenants of which one calls the other was enough.

**How it showed.** The read-back said that "its 1 cells and 1 rows are not the file's 1 and 1" at every try. The import had made cells, so it could not be abandoned either.

**Cause.** A call from another tenant to a closed cell fails unrun, but like every message that is taken it counts in the cell's `seq`. The digest covers `seq`.

**Fix.** The read-back accepts a `seq` that is higher than the file's. A lower one still fails it. Nothing needs more, since outboxes' ids and long reads only rely on `seq` never falling.

| Considered | Why not |
|---|---|
| Leave such a call out of `seq` | It is an exception to `messages.atomic` in the replicas, and would not free an import that is wedged already |
| Leave `seq` out of the digest | Files that exist have it in theirs, and a lost `seq` would repeat outboxes' ids |

**Test.** `an_import_ends_though_another_tenant_keeps_calling_its_cells`.
