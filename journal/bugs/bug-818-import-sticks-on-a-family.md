# Bug 818: an import stuck for good on a family that the new tenant already had

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** The import failed after making its cells, and could then be neither finished nor abandoned.

**Cause.** Nothing looked at families first, and a family's subnets cannot change.

**Fix.** `tess import` and the manager refuse a tenant that has a family, before anything changes. The owner can set none while the import is open, and abandoning it removes those that it brought.

**Test.** `a_tenant_that_has_a_family_takes_no_import` and `an_import_wants_no_family_on_any_subnet_and_brings_the_pass_policy_to_all`.

**Cost.** A family that would have done no harm must be deleted too.
