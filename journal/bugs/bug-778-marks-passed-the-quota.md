# Bug 778: a tenant with a quota of 1 MiB stored 100 MiB

**Who found it.** The tester of cells, on real processes.

**How it showed.** A migrating cell deleted absent keys from 1,100 overdue timers. Its storage grew without bound.

**Cause.** Each key that a migrating cell writes leaves a mark, which no quota checked. Only the manager's timer cleared marks, and it never came while 1,024 earlier timers were due in each block.

**Fix.** A mark that does not fit in the quota is not written. The cell stops migrating at once, and the next turn fails the upgrade, so no handler's ending depends on it. Migrations have [their own step of each block](../managers-turns.md).

**Tests.** `marks_do_not_pass_the_quota_and_no_copy_that_lacks_one_is_used` and `a_migration_does_not_wait_behind_overdue_timers`.

**Cost.** Each block looks twice for a migration. Copying now comes before the calls of its block.
