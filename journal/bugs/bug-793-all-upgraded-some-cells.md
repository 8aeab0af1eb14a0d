# Bug 793: `--all` upgraded some cells, and then refused

**Who found it.** The tester of cells, on real processes.

**How it showed.** A release dropped an item in which one of three cells had data, and gave a map a new generation. Two cells were upgraded.

**Cause.** For a new generation, the check tried only the first rows of the copy, and nothing that follows it.

**Fix.** It now tries the rest of the upgrade too, if the trial copy is whole or no `#[upgrade]` handler will run.

**Tests.** `all_checks_for_leftover_data_even_if_a_map_gets_a_new_generation`.

**Cost.** A check may take two messages' gas.

## Large maps

For a map that takes many blocks, the check tried neither the later rows nor any handler. It now tries [the handlers](bug-1341-all-refuses-late.md), and the manager's `check_rows` replies with the key from which the client goes on, to the last row.

A whole migration that is thrown away at its end would be exact. It was not built, since a `tess` that is stopped would leave it running, and other runs would take it for an upgrade. `check_rows` stores nothing.

**Test.** `all_tries_the_last_row_of_a_large_map_and_the_handlers_beside_it`.

**Cost.** With `--all` and several cells, each row of a large map is converted twice.

**What is left.** The check [adds up storage](bug-2070-all-checked-storage-cell-by-cell.md), but ends at a handler that uses a large map. No check can cover what a cell writes after it.
These ways were weighed, and not built:

| Option | Why not |
|---|---|
| Convert each row as the handler reads it | A host function would have to run a second instance inside the first. |
| Note the missing row, convert it, and run the handler again | A handler that reads n rows runs n times, so a scan of 3,000 takes about 1,500 messages' gas. |
| Upgrade the cells whose check was cut short first | That helps only if there is one of them. |
| Refuse `--all` for such a release | The manual promises it, and most such handlers succeed. |

## Asking first

The trial's reply now says that it was cut short, and `deploy --all` then changes nothing unless it is given `--untried`. So it keeps its promise, and the owner can still take the risk.
`all_changes_nothing_unasked_if_it_cannot_try_a_handler_that_uses_a_large_map` replaces the test that was expected to fail. It costs a flag for such releases, and a byte in the reply.
