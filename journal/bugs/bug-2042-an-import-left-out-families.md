# Bug 2042: an import left further subnets without the families

**Found by** the tester of the operator's tools. A tenant moved from one subnet to a network that had admitted it on two. A cell on the second could not `find` a member, which any cell of the tenant may.

**Cause.** Every subnet of a tenant holds its families and its pass policy. The fix of bug 815 gave a subnet that the file lacks only the policy.

**Fix.** It gets the families too. After an import by version 14, run `tess family` again.

**Test.** `an_import_brings_the_families_to_a_subnet_that_the_file_lacks`.
