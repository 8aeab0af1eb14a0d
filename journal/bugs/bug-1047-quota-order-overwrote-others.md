# Bug 1047: an order for one quota overwrote the others

**Found by** the tester of the operator's tools.

**How it showed.** An order for `--cells` cut a tenant's 500 MiB on one subnet to the 1 MiB that it had on another.

**Cause.** `propose` read one subnet's terms, and ordered them whole for all.

**Fix.** The task names only what changes. An admission that would overwrite differing quotas is refused.

**Test.** `an_order_changes_only_what_it_names_and_undoes_nothing_that_was_done_after_it`.

**Cost.** A new kind of task, which version 13 cannot read.
