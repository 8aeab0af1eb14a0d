# Bug 787: a second deploy dropped its `--upgrade` arguments

**Who found it.** The tester of cells, on real processes.

**How it showed.** After `--upgrade 5000`, Ctrl-C and `--upgrade 50`, `tess` waited and exited with 0. The fee was 5,000.

**Cause.** It compared only the module of the upgrade that was under way.

**Fix.** It compares the arguments too, and refuses at once, while the owner can still cancel. The same mistake stood after the first upgrade had ended. So arguments that no handler will take are now an error, unless they are the very ones that this folder last sent to that cell for that module.

**Tests.** `a_stopped_deploy_is_recorded_and_a_second_neither_drops_its_arguments_nor_overrules_a_cancellation`.

**Cost.** Repeating a finished `tess deploy --upgrade` from another machine now exits with 1.
