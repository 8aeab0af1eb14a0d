# Bug 738: one restored node never switched to its staged release

**How it showed.** The tester of epochs restored one node after an upgrade by order, and started it with the old program. It served nobody, and the new release refused its folder.

**Cause.** Its checkpoint put it in the present epoch, so the peers' proof of the switch was no news to it.

**Fix.** That of [bug 733](bug-733-old-release-served-a-restore.md).

**Test.** `restores::a_restored_folder_bears_its_states_version_before_any_node_starts`. The tester's case passes with the real version 12.

**Cost.** None.
