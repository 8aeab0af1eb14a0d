# Bug 4780: a slow query gave the old module's answer for a height after the upgrade

**Found by** a tester, on real processes, as 4760.

**How it showed.** A release that only doubled a price was deployed while a query of over 2 s was under way. `tess query` and the bridge gave the old price, as fresh, with a certificate from after the upgrade. TypeScript was right.

**Cause.** Rule `paging.carry-on` moves a slow read to the newest height if the cell's `seq` has stood still. The Rust client took the new certificate, and kept the rest of the old row. An upgrade that runs no handler changes the module and not `seq`. A long `read_cell` named the old module in the same way.

**Fix.** Only the entries are carried on, and all else is of the new row. The query runs again there, so with the new module. If that needs other rows, the old answer is given at its own height, marked as stale.

| Option | Why not |
|---|---|
| Carry nothing on across an upgrade | The rows do hold, a long read would be repeated for nothing, and the two clients would differ |
| Count every upgrade in `seq` | It changes what cells see, to mend a client |

**Test.** `a_slow_query_never_gives_the_old_modules_answer_for_a_height_after_an_upgrade`.

**Cost.** None.
