# Bug 783: the lock missed five changes in source that it read

**Who found it.** The tester of cells, on real processes.

**How it showed.** A renamed dependency, an `impl` from a macro, reordered fields, a new inherent method and a moved comma each changed a released conversion's result.

**Cause.** The analyser read Rust only approximately, as [bug 660](bug-660-what-a-conversion-uses.md) had admitted.

**Fix.** The analyser is deleted, and an edited conversion never runs ([kept modules](../kept-modules.md)).

**Tests.** `a_cell_that_skips_a_release_gets_its_conversion_unedited_from_a_crate_a_file_or_an_order`. It replaces `a_release_that_changes_a_constant_of_an_earlier_conversion_reaches_no_cell`, which expected a refusal, and the two tests of the analyser.
`a_release_that_drops_or_rewrites_a_conversion_reaches_no_cell_that_has_yet_to_get_it` now expects the first of two conversions to stand when the second traps.

**Cost.** See the design.
