# Bug 4781: a watch of a large query fetched an idle cell's rows every 2 s

**Found by** a tester, on real processes, as 4763.

**How it showed.** A watched query of 3,000 rows, or 3 MB, took 47 MB in TypeScript and 51 MB in `tess` in 30 s without a message. The manual says that it fetches again when the cell has run one.

**Cause.** Such a watch subscribes only to the cell's row, whose update comes every 2 s. Each update was run on no rows, missed them, and asked afresh.

**Fix.** The watch keeps its rows. If an update shows the same `seq`, it carries them on by rule `paging.carry-on`, and runs the query on them at the new height. That needs their height's ancestry, which only a kept height can still show. So a query that had got by with the newest height is asked once more, at a kept one.

| Option | Why not |
|---|---|
| Compare only `seq` | A restored subnet gives the same `seq` to other messages, and the watch would show the lost chain's answer for good |
| Keep only the verdict | The query may read the time. Both engines would have to note that it did |
| Always ask at a kept height | Each change of a busy cell could take a quarter of a second longer to show |

**Tests.** `a_watch_of_many_rows_fetches_them_again_only_once_its_cell_has_run_a_message`, and its namesake in TypeScript.

**Cost.** A large watch holds its rows for as long as it lasts, as a plain watch does, and they do not count towards what a program's queries may hold together. It makes one small read every 2 s. In TypeScript a run at a kept height takes one more round trip.
