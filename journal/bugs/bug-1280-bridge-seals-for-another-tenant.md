# Bug 1280: an erasure missed what the bridge had sealed

**Found** by the tester of the fixes to moves and the bridge. A bridge ran without `--tenant` and was given the id of tenant 2's cell. Tenant 2's `sealing destroy` succeeded, and the bridge's values still opened.

**Cause.** The fix of bug 1028 gave each tenant its own persons. `tess call` sealed for the cell's tenant, and the bridge for its own.

**Fix.** The bridge answers 400, and names the right `--tenant`, if a call to another tenant's cell has a field in the clear, or one that is sealed with a key of its keyring.

Sealing for the cell's tenant would leave `PUT` and `DELETE /sealing` on the wrong one. A `DELETE` for every tenant that the bridge has served would bring bug 1028 back.

**Test.** `bridge::calls::a_bridge_gives_no_other_tenants_cell_a_field_that_is_sealed_for_its_own_person`. The tester's script asserts that the call is taken, so it cannot judge a refusal. Its replacement checks that the refusal changed nothing, follows its advice, and goes on as before.

**Cost.** A bridge that seals needs the right `--tenant`, so two tenants need two bridges.
