# Bug 728: `tess up` copied one node's bad sector to all nodes

**How it showed.** The tester of the operator's tools flipped one bit in one checkpoint. After the upgrade all four nodes had the same damaged record, and none served.

**Cause.** The upgrade copied the highest checkpoint, unread, over the other three.

**Fix.** [The nodes now upgrade as any others do](../local-upgrades.md), and that code is deleted. Each node keeps its own folder, and mends it from its peers.

**Test.** `old_data::live::one_damaged_folder_and_one_lost_folder_are_mended_from_their_peers`, which cannot run against the deleted code. The case that showed it passes, since `tess up` refuses without the older program. So we also ran a copy that supplies the program and counts a refusal as a failure: all 1,000 rows are served.

**Cost.** That of the new design.
