# Bug 1053: a tenant's later subnet had neither its families nor its pass policy

**Found by** the tester of the operator's tools.

**How it showed.** A cell there found no member, and took a stranger's call.

**Cause.** Both are rows of each subnet, written only where the tenant was at the time.

**Fix.** They come with the proof by which the tenant is admitted. See [the design](../owners-across-subnets.md).

**Test.** The end of `a_user_who_has_not_heard_of_an_added_subnet_does_not_leave_it_out`, and `an_added_subnet_has_the_present_governors_and_gets_a_tenant_as_it_is_now`.

**Cost.** Families beyond one page of a read (128 KiB), or beyond the storage quota, are left out, and need `tess family` again.
