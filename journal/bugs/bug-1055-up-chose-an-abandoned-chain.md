# Bug 1055: `tess up` upgraded all nodes to an abandoned chain

**How it showed.** The tester of the operator's tools restored three nodes and left the fourth its old disk. After the upgrade a saved 5000 was 100.

**Cause.** The upgrade took the highest checkpoint of any folder.

**Fix.** [The nodes now upgrade as any others do](../local-upgrades.md), and that code is deleted. The node on the other chain misses the stop, and its folder is set aside.

**Test.** `old_data::local::a_node_that_missed_the_stop_fetches_the_state_and_its_folder_is_kept` has that path, though not a second chain. The case that showed it passes, since `tess up` refuses without the older program. So we also ran a copy that supplies the program and counts a refusal as a failure: the count stays 5000.

**Cost.** That of the new design.
