# Bug 776: a cancelled upgrade was made anyway

**Who found it.** The tester of cells, on real processes.

**How it showed.** The owner stopped `tess deploy`, ran it again to wait, and cancelled the upgrade from another terminal. The waiting run began it again, and a faulty conversion turned each balance into 0.

**Cause.** The run waited for the migration to end, in whatever way, and then did what it would have done had there been none.

**Fix.** A run that has seen a cell copying fails if the cell is left with its old module. With `--all` it looks at every cell before it waits for any, and also before it waits for its turn, which another such run keeps to its end.

**Tests.** `a_stopped_deploy_is_recorded_and_a_second_neither_drops_its_arguments_nor_overrules_a_cancellation`.

**Cost.** `--all` reads the list of migrations twice. A cancellation that ends before the second run has looked, as while that still compiles, counts as coming before it.
