# Bug 812: imported timers ran before the import had ended, failed, and were used up

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** With 60,000 timers, an overdue one that creates a member got "the tenant's import has not ended".

**Cause.** Each timer was armed as it was imported, while the manager still refused new cells.

**Fix.** No timer falls due while an import is open. A subnet that has all its parts lets the tenant's cells create others, since a timer on a subnet that has opened may reach one that has not.

**Test.** `an_overdue_timer_waits_for_the_end_and_can_then_create_on_a_subnet_that_has_yet_to_open`. It also checks that the waiting timer asks for no blocks.

**Cost.** None beyond bug 811's.
