# Bug 4054: an import could be neither finished nor abandoned

**Found by** a tester.

**How it showed.** A tenant was exported without a dead subnet, which its family listed. In a network without that subnet the import made the cells, and then failed on the family each time. `--abandon` was refused.

**Cause.** The first checks covered only the subnets that the file has. Families come after cells, and an import that has made a cell cannot be abandoned.

**Fix.** Before any change, the import requires every subnet that a family lists, and the tenant's admission there. A subnet that the file lacks gets its families before any subnet has a cell, so whatever else fails there leaves an import that can be abandoned.

**Test.** `an_export_without_a_subnet_needs_the_same_word_and_that_subnet_and_then_has_its_families`.

**Cost.** Such a tenant needs a network with that subnet. Dropping the subnet from the family's lists would send existing names to other homes.
