# Bug 1054: a second import of one file did nothing, and said that it had imported a cell

**Found by.** The tester of the operator's tools, on real processes.

**How it showed.** An owner deleted an imported cell by mistake, imported again, and was told "Imported 1 cell".

**Cause.** An import that had ended was taken for one to resume, and the command printed the file's figures.

**Fix.** It says that nothing was changed, and prints no figures. It still exits with 0, since a run that was killed just after its last call is rightly repeated.

**Test.** `an_import_counts_a_deployed_module_once_and_says_so_if_it_has_nothing_left_to_do`.

**Cost.** A script that repeats an import may find no `digest` in its result.
