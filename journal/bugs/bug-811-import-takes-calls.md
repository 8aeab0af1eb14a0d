# Bug 811: a half-imported tenant took clients' calls, and lost their money

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** An import stopped between two subnets' cells. A client with a pass paid 100 to a cell that was not there yet.

**Cause.** The import closed the tenant by requiring the owner's passes, but the owner is the usual issuer. The owner's own calls and other tenants' cells got through too.

**Fix.** Rule `import.closed`: until the import ends, clients are turned away with `Importing`, and other tenants' calls fail. No subnet ends until all have every part. See [the decision on an import's stages](../moves-import-stages.md).

**Test.** `no_client_owner_or_other_tenant_reaches_a_cell_until_its_import_has_ended`.

**Cost.** Two methods of the manager and one kind of rejection. Version 13's `tess import` is refused.
