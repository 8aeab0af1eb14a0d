# Bug 3030: a successor took a type's place when a release was skipped

**Found by** a tester of [declared identities](../type-identity.md).

**How it showed.** Release 1 stores `Bill`. Release 2 moves it to `v1::Bill`, says so, and has a successor `Bill` that reads alike. Release 3 moves `v1::Bill` again or deletes it, and stores the successor.
A cell of release 1 took release 3, though that still had the line which says that `Bill` has moved.

**Cause.** A path counted as vacated only while the line's target was in the new module.

**Fix.** It is also vacated if the cell's module has neither the line nor its target, unless the opposite line brings the type back.

| Other option, not built | Why not |
|---|---|
| Follow a chain of lines | It misses the type that was deleted, and a hostile module could make the chains long. The refusal prints the one line that spans the chain |

**Cost.** A type that comes home by way of two other paths is refused after its first release, until the source also has the opposite of its first line.

**Test.** `a_successor_cannot_take_a_types_place_once_that_has_moved_again_or_gone`, which failed before the fix.

**What held.** Sixteen ways to reach a marked alias were each refused when it changed and taken when it did not: macros with `ident`, `ty`, `path` and `$crate`, renamed modules and crates, generics and `super`.
So was a library from git, on a real node. A renamed package and a renamed dependency needed no line.
