# Bug 841: one bad bit in the bridge's store gave a customer another's order

**Found by** the tester who tried other systems' public bug reports. A bit changed while the bridge was stopped, and the repeat of order 3 got order 2.

**Cause.** redb checks its pages only after an unclean close, and rows had no checksum.

**Fix.** Every start checks the whole file, since a row's checksum cannot show a changed key or a lost row. Rows have checksums too, for damage while it runs, which gives 502. Reading redb's repair showed a third way: after a crash it takes damage to the last commit for a torn write, and goes back in silence. Commits now have two phases, which rules that out.

**Test:** `bridge::calls::a_store_that_was_closed_well_is_refused_if_a_bit_of_a_key_has_changed`, and `a_row_that_changes_while_the_store_is_open_is_an_error`.

**Cost.** Two syncs for each commit where there was one, 32 bytes a row, and a start that reads the file. None was measured.

## A key that is damaged while the bridge runs

A search then missed the row, so its checksum was never looked at, and the repeat ran again. Each key is now also in a second table, and a key that only one table has gives 502.
Checking the neighbours of a miss needs no table, but would not show damage to a branch or to a page's count. A set in memory would grow with a day's requests.

**Test.** `a_key_that_changes_while_the_store_is_open_is_an_error`. **Cost.** One more row for each answer, and one more search for each new key. Neither was measured.
