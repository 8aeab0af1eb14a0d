# Bug 1222: a refused deploy left cells on a withdrawn release

**Who found it.** The tester of the change that brought [kept modules](../kept-modules.md), on real processes. That change caused it.

**How it showed.** `deploy --all` of release 3 exited with 3, and every cell then ran release 2, which had only been built and destroyed balances.

**Cause.** Each kept module was an upgrade of its own, which committed before the next was checked.

**Fix.** There is one upgrade, which is checked for every cell first. See [the design](../one-upgrade-through-kept-modules.md).

**Tests.** `no_cell_is_left_on_a_release_in_between`. `a_release_that_drops_or_rewrites_a_conversion_reaches_no_cell_that_has_yet_to_get_it` demands again that a trap undoes the earlier conversion. That it had to be weakened was the sign of this bug.

**Cost.** The skipped releases share one message's gas again, and there may be 16 of them.
