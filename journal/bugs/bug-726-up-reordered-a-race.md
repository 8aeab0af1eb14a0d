# Bug 726: `tess up` changed certified values

**How it showed.** The tester of the operator's tools let single calls fan out over six cells under version 9. Their values differed after the upgrade.

**Cause.** The replay ran messages in today's order. The guard of [bug 501](bug-501-replayed-in-another-order.md) saw a race only between several clients' calls.

**Fix.** [The nodes now upgrade as any others do](../local-upgrades.md), and that code is deleted.

**Test.** `old_data::local::without_the_older_program_no_block_is_replayed_and_nothing_changes`. The case that showed it passes, since `tess up` refuses without the older program. So we also ran a copy that supplies the program and counts a refusal as a failure: all six values stay.

**Cost.** That of the new design.
