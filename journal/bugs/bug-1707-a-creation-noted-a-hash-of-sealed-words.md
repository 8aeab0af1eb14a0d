# Bug 1707: a deploy that created its cell noted a hash of sealed `--upgrade` words

**Who found it.** The tester of cells, on real processes, after the fix of [bug 1641](bug-1641-sealed-arguments.md).

**How it showed.** After `tess sealing destroy ann`, a file in the tenant's folder still gave her age to 256 guesses.

**Cause.** `tess deploy` notes its `--upgrade` words, so that the same command can be run again. A creation runs no upgrade handler, so it knew of no sealed field, and noted the plain hash.

**Fix.** A creation reads the words by the first of the module's upgrade handlers that they fit, trying those with sealed fields first, and notes them as an upgrade would.
If they fit none, and `init` or an upgrade handler has a sealed field, it notes nothing. To note nothing in every such module was rejected, since the command could not have been run again.

**Test.** `a_creation_keeps_nothing_by_which_to_know_an_erased_persons_arguments`.

**Cost.** The creation makes the person's key, as an upgrade does.
