# Bug 725: `tess up` changed a saved reply

**How it showed.** The tester of the operator's tools saved a call with the reply 1001 under version 9. After the upgrade, the same call was certified as 1, in the same block.

**Cause.** `tess up` ran the logged blocks again under today's rules. Version 9 had dropped a timer that lacked storage, and the replay deferred it, and the next one too. The guards judged only the new run.

**Fix.** [The nodes now upgrade as any others do](../local-upgrades.md), and that code is deleted.

**Test.** `old_data::local::without_the_older_program_no_block_is_replayed_and_nothing_changes`. The case that showed it passes, since `tess up` refuses without the older program. So we also ran a copy that supplies the program and counts a refusal as a failure: the reply stays 1001.

**Cost.** That of the new design.
