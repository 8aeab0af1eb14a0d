# Bug 257: a release that deleted a conversion reached cells that needed it

**How it showed.** Release 2 converted pounds to pence, and release 3 tidied the handler away. On four real nodes, with no option given, a cell that went from 1 to 3 read 5 where it had 500 pence.
A cell of release 2 is refused release 3, with the advice to put the handler back. Once it was back, a cell that had been created under release 3 was converted too, and read 50,000.

**Cause.** A replica compares two modules, and release 3 looks exactly like a harmless successor of release 1.

| Option | Verdict |
|---|---|
| The state notes that some cell left a module by a conversion, and holds that module's other cells to it | Not built. It misses a cell on another subnet or two releases behind, and the likeliest case, in which only a test network saw release 2. It cannot stop a creation |
| A conversion must change a type | It would forbid adding a fee, or filling an index |
| **The crate remembers**, in `conversions.lock` | Chosen. Release 3 is never built, so it can neither upgrade nor create a cell anywhere |

`tess build` writes the file, and so do a deploy that has succeeded and a proposed order. The test kit does not, and nor does a refused deploy, since every draft of a conversion would then have to be struck out by hand.

**Limit.** A tenant who deletes the file or never commits it, or who builds without `tess`, has only the replicas' checks.

**Test.** `a_release_that_drops_or_rewrites_a_conversion_reaches_no_cell_that_has_yet_to_get_it`.

## Without `tess`

`tess_build::build_cell` gave a module without a look at the lock. It now refuses a crate that has a lock or a kept module, or uses a library that has. The SDK's handlers are exported only in a build by that crate, so there is no third way.

| Option, not built | Why not |
|---|---|
| `build_cell` compares the lock's names and digests | A bare module has no kept modules, so an edited constant would still run |
| The macros copy the lock into the module, for replicas to check | The same, and each release would change the next build's hash |

**What cannot be fixed.** With the lock and the kept modules gone, the third release's folder is the first one's and an unused function. The module is that of an honest second release, and the cell has seen only the first.
Any check that refused it would refuse that honest release too. It is an assumption in [SECURITY.md](../../SECURITY.md#limits), and its test, which demanded that refusal, is deleted.

**Test.** `a_build_without_tess_cannot_drop_or_edit_a_released_conversion`.

## When another cell has had it

A reviewer saw that the argument above holds only for a release that was never deployed. If another cell runs the second release, its module still has the conversion. So `tess` now compares an upgrade with the modules that the tenant runs.
It refuses if one of them could follow the cell's module, has a conversion that the new module lacks, and has no method that is foreign to both.

A fix to the first release looks just the same while the second is being rolled out, so `--without-conversion` says that it is meant.

**Test.** `a_release_that_lacks_the_conversion_of_another_cell_is_refused_unless_that_is_meant`.

**Cost.** Each upgrade by `tess` reads the tenant's other modules that are in use on the cell's subnet.

**What is left.** A cell on another subnet counts only with `--all`, since a subnet that is down would otherwise hold up every upgrade. A creation is not compared, and nor is a second release that had a method which the third has dropped.
