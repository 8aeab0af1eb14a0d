# Bug 782: a stopped deploy recorded no lock

**Who found it.** The tester of cells, on real processes.

**How it showed.** After Ctrl-C the migration went on, but the lock had no line. A later release changed the conversion's constant, and another cell got 50,000 for 5,000.

**Cause.** The lock was written only on success, so that a refused conversion would stay a draft.

**Fix.** The line and the module are written before the upgrade is sent, marked `sent`, and are taken back only after a certified refusal ([kept modules](../kept-modules.md)).

**Tests.** `a_stopped_deploy_is_recorded_and_a_second_neither_drops_its_arguments_nor_overrules_a_cancellation`, `a_release_that_is_made_during_a_long_deploy_keeps_that_ones_conversion_and_stays_in_the_lock`, and `equal_cells_have_equal_stores_after_any_series_of_releases_edits_and_killed_deploys`.

**Cost.** A deploy with new conversions now fails, before it changes a cell, if it cannot write to the crate.
