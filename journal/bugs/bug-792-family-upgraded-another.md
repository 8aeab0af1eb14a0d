# Bug 792: the command that `tess family` prints upgraded another family too

**Who found it.** The tester of cells, on real processes.

**How it showed.** A release for the family `trial` also reached `lot`, which had the same module.

**Cause.** `--all` chose cells by their module alone.

**Fix.** Given a member, it chooses only among the members of that family.

**Tests.** `all_leaves_out_the_cells_that_are_not_of_the_members_family`.

**Cost.** Members that run another module still need a run of their own.
