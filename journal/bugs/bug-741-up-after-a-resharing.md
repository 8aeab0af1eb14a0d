# Bug 741: `tess up` could not upgrade a network that had reshared

**How it showed.** The tester of the operator's tools renewed a local network's shares under version 12. The upgrade failed with "missing field `beacon`", however often its advice was followed.

**Cause.** The upgrade signed with the shares in `identity.json`, which a resharing erases.

**Fix.** [The nodes now upgrade as any others do](../local-upgrades.md), and that code is deleted.

**Test.** `old_data::live::a_network_that_has_reshared_and_was_killed_is_upgraded`, which cannot run against the deleted code. The tester's case does not supply the older program, so it is now refused. A copy that takes that step passes.

**Cost.** That of the new design.
