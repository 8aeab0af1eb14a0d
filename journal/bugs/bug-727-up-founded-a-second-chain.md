# Bug 727: `tess up` founded a second chain while upgrading

**How it showed.** The tester of the operator's tools moved one subnet's data folders away. The new `tess up` said "Ready", and that subnet certified that its cell did not exist.

**Cause.** The upgrade created the missing folders, and certified their empty state with the nodes' keys, outside rule `start.joining`.

**Fix.** [The nodes now upgrade as any others do](../local-upgrades.md), and that code is deleted. Before it runs anything, `tess up` also checks that over f folders of every subnet hold its chain, so that no subnet is upgraded while another is away.

**Test.** `old_data::local::a_subnet_whose_folders_are_away_is_not_founded_again`.

**Cost.** That of the new design.
