# Bug 1962: a deleted cell's answer handler read a migration's spare copy

The tester of the core found it on real processes, in version 14.

**How it showed.** A cell was deleted while it copied a map and awaited an answer. The answer's handler added up its rows for a client, and the certified total included the half-made copy.

**Cause.** The migration's row is what hides that copy. A deletion dropped the row at the next turn, and left the copy to the purge, which begins only once the cell has drained.

**Fix.** A migration that ends by a deletion frees its copy like any other, for as long as the cell has a row. Keeping only the row would have given an idle subnet a turn to make in every block.

**Cost.** The copy is freed in the migration's turns rather than the purge's.

**Test.** `a_deleted_cell_that_awaits_an_answer_loses_its_spare_copy_before_the_migration_ends`.
