# Bug 775: an upgrade with two handlers lost outbox entries

**Who found it.** The tester of cells, on real processes.

**How it showed.** A cell skipped a release, so two `#[upgrade]` handlers ran in one upgrade. They pushed three entries, and two were left.

**Cause.** An entry's id is the time, `seq`, and a counter in memory. Memory is reset for each handler, but an upgrade's handlers shared one `seq`.

**Fix.** Each handler that can write now has a `seq` of its own. A counter in the store would have mended only modules that are built again, and not cells that make their own ids from `cell::seq()`.

**Tests.** `the_handlers_of_one_upgrade_share_no_id_in_an_outbox`.

**Cost.** An upgrade may raise `seq` by more than 1.
