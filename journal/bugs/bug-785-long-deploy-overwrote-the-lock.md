# Bug 785: a long deploy overwrote a newer lock

**Who found it.** The tester of cells, on real processes.

**How it showed.** Release 3 was built during release 2's migration. The deploy then removed its line, and a release without that conversion was taken.

**Cause.** The lock's text was worked out at the start, and written at the end.

**Fix.** Each write reads the file again under a lock on the crate's folder, and only adds to it. It fails if another run has meanwhile released the same conversion from another module.

**Tests.** `a_release_that_is_made_during_a_long_deploy_keeps_that_ones_conversion_and_stays_in_the_lock`.

**Cost.** None.
