# Bug 1042: an order that a subnet had missed undid a later suspension

**Found by** the tester of the operator's tools.

**How it showed.** A subnet missed a resumption and a quota. The delegate then suspended the tenant, and the next order of any kind lifted that.

**Cause.** Missed orders are carried out late, and the delegate's acts have no place in the chain.

**Fix.** `suspend`, `resume`, `admit`, `memory` and `width` act first, so that nothing delays a suspension. Then they give a subnet that is behind its missing orders, and act again.

**Test.** `an_order_changes_only_what_it_names_and_undoes_nothing_that_was_done_after_it`.

**Cost.** The old order holds for a moment between the two steps. With `--subnet`, the others get 3 s to answer; if the one that has the order is silent, there is only a warning.
