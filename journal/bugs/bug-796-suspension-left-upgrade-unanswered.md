# Bug 796: a suspension left an upgrade unanswered

**Who found it.** The tester of cells, on real processes.

**How it showed.** The migration stopped, `tess deploy` waited for ever, and `tess cancel-upgrade` was turned away.

**Cause.** A migration ran on a timer, and a suspended tenant's timers wait.

**Fix.** [Its turn](../managers-turns.md) comes regardless, fails the upgrade, and frees the copy.

**Tests.** `a_suspension_or_a_handover_ends_a_migration_and_frees_its_copy`. `a_migration_loses_no_write_on_a_wide_subnet_and_waits_out_a_suspension` asserted this very bug, and has lost its second half.

**Cost.** The upgrade must be made again once the tenant is resumed.

**A wrong guess.** At first this also failed the migrations that an earlier version had left waiting under a suspension. The tests of old data showed that such a state no longer opened unchanged.
Those few still wait, unanswered, until their tenant is resumed.
