# Bug 1043: a deploy during a stopped import got past the check of timers' types

**Found by.** The tester of the operator's tools, on real processes.

**How it showed.** The import stopped between cells and timers, and the owner deployed a release. 5 pounds were then paid as 5 pence.

**Cause.** An upgrade checks the timers that are there, and an import arms its timers whatever module the cell has by then.

**Fix.** Under rule `import.closed`, the owner cannot upgrade or delete a cell, or set a family or a pass policy, by a call or by an order. That came with the fix of bug 811.

**Test.** `no_client_owner_or_other_tenant_reaches_a_cell_until_its_import_has_ended`.

**Cost.** None.
