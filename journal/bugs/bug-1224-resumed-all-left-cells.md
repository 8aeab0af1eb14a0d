# Bug 1224: a resumed `--all` left cells half way

**Who found it.** The tester of the change that brought [kept modules](../kept-modules.md), on real processes. That change caused it.

**How it showed.** After Ctrl-C, the same command exited with 0, and two of three cells stayed on a release in between.

**Cause.** `--all` goes by the named cell's module, and the others had left that.

**Fix.** No cell is ever on a release in between. See [the design](../one-upgrade-through-kept-modules.md).

**Tests.** `no_cell_is_left_on_a_release_in_between` and `a_large_map_is_copied_once_through_every_kept_module_and_compared_to_its_last_row` show that. Only the tester's script interrupts an `--all`.

**Cost.** None beyond that of bug 1222.
