# Bug 790: a former owner's migration completed after the handover

**Who found it.** The tester of cells, on real processes.

**How it showed.** The new owner saw the old module. Later the former owner's code took over, and its handler ran in the new owner's name.

**Cause.** A migration did not record who had asked for it.

**Fix.** Its request holds a digest of the tenant's delegate and its count of handovers, and [each turn](../managers-turns.md) fails the upgrade if that has changed. So a recovery ends it too.

**Tests.** `a_suspension_or_a_handover_ends_a_migration_and_frees_its_copy`.

**Cost.** A change of delegate fails a migration too. One that is under way when version 14 takes over goes on, as that of the owners of that moment.
