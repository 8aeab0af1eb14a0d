# Bug 14: a stranger's early calls shut out all of a tenant's callers

**How it showed.** One address sent each of 13 nodes 100 early calls a second, for a cell whose messages had once been costly. None of 200 honest
calls to another cell was answered in 25 s. No node was faulty.

**Cause.** An early call was charged to its author's share of the tenant's gas (rule U7) at its cell's average cost. It never ran, so it never
lowered that average, and admission never saw a delay. A few of them at the front of each honest batch used the share up.

**Fix.** Early calls have a share of their own. Calls that do run could use up an author's share in the same way, so a call to a lightly
loaded cell also gets past a share that is used up (rule U8, see [bug 49](bug-49-burst-at-one-cell.md)).

**Test.** `a_strangers_early_calls_do_not_use_up_the_honest_authors_shares` fails without the fix. With it all 200 are answered, within 190 ms.

**Cost.** It changes what a block does. A liar can now store a share of early calls beside its share of calls that run.

**Independent attack.** The reserve of rule U8 charged nothing for an early call, so a liar could store any number past its share: 200 of 200, against a share of 8. Early calls now have a reserve of their own, of
the same size as the other. `the_reserve_does_not_let_a_liar_store_early_calls_without_limit` fails without that.
