# Bug 1051: an import went into a tenant that ran cells on another subnet

**Found by.** The tester of the operator's tools, on real processes.

**How it showed.** The import made a namesake of a running cell, whose name then stood for neither.

**Cause.** Only the export's subnets were checked.

**Fix.** Every subnet that has admitted the tenant takes part, and is checked. One that admits it after the import has made cells is left out, or a cell there could block the import for good.

**Test.** `a_tenant_with_a_cell_on_a_subnet_that_the_export_does_not_use_takes_no_import`.

**Cost.** Two exports of different subnets can no longer be joined in one tenant.
