# Bug 1283: a deploy after a stopped import closed the tenant for good

**Found** by the tester of the fixes to moves and the bridge. An import was killed in its read-back, and the owner deployed a new cell. The import could then be neither finished nor abandoned, nor the cell deleted.

**Cause.** The fix of bug 811 let cells be created once a subnet had every part, for the sake of families, since subnets open one by one. The owner's creations took the same path, and the read-back then found a cell too many.

**Fix.** `create`, which serves the owner's calls and orders, refuses until the import has ended. The owner can still add or delete an unused module, which the read-back does not count.

The tester also asked for a way out of a failed read-back. None was added: no ordinary command is now known to cause one, and opening a tenant that differs from its file would hide a loss.

**Test.** `imports::no_client_owner_or_other_tenant_reaches_a_cell_until_its_import_has_ended` now also tries `create`.

**Cost.** None.
