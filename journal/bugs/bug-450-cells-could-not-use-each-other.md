# Bug 450: two cells from `tess new` could not use each other

**How it showed.** The third command of the auction house's guide failed, on its first run by a test: "package collision in the lockfile".

**Cause.** Each new crate reaches the SDK through [a link of its own](../reproducible-modules.md), and cargo takes two paths for two libraries. Our own cells share the repository's workspace, so none met it.

**Fix.** `tess new --workspace` makes one link for all the cells under it. Crates that were made apart must be moved into one.

**Test.** `a_workspaces_cells_use_each_other_in_a_fresh_clone`.
