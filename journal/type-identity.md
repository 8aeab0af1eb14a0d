# A stored type's identity is declared

**Current.**

**The problem.** Two types can have one description and two meanings: `pounds::Sum` and `pence::Sum`, or two aliases of `u64`. Versions 14 and 15 *inferred* whether such a type had moved or been replaced, from
digests of its source, hashes of its shape, and which other types had moved with it. Each repair bred the next bug: [786](bugs/bug-786-aliases-and-namesakes.md), [1700](bugs/bug-1700-a-renamed-module-was-refused.md), [1701](bugs/bug-1701-a-type-in-mod-v1-was-refused.md),
[1702](bugs/bug-1702-an-alias-could-not-always-come-or-go.md), [1708](bugs/bug-1708-an-imported-alias-changes-unseen.md), [1820](bugs/bug-1820-an-alias-of-a-map-hid-a-changed-unit.md), [1821](bugs/bug-1821-a-successor-that-reads-alike.md) and [2072](bugs/bug-2072-an-unchanged-type-passed-for-a-successor.md).
No inference can work. A type that has moved and a namesake that has replaced a deleted type give the same two modules, and so do `type Price = Pounds` and `type Price = Pence`.

**The decision.** The author says what only the author knows, and replicas refuse until it is said. `sdk/interface/src/identity.rs` has three rules, and the digests, the shapes' hashes and the rule of joint moves are deleted.

1. A `#[data]` type or alias is its path, unless `moved!` says that it has another.
2. A field, parameter or tuple may gain aliases or lose some, but not both in one upgrade. That covers one alias for another, two that change places, and `Vec<Pounds>` becoming an alias of `Vec<Pence>`.
3. Where a module does not say what its aliases stand for, and the other has an alias in the same item, `replaces!` must vouch for the cell's module.

## How a module comes to know its aliases

| Option | Verdict |
|---|---|
| Refuse every alias in stored data | Exact and smallest. But a program would lose the check of its units, or need a newtype in all its arithmetic. |
| Demand a `replaces!` at each upgrade over an alias | Sound, but a line that is added every time is not read. It remains the way out for an alias that cannot be marked. |
| Resolve names in `tess-build` | It needs Rust's rules for modules, globs, macros and `cfg`, which is inference again. |
| Read rustdoc's JSON, or provoke errors that name each definition | The first is unstable, and the second takes a failed build for each crate. Neither was built. |
| Give a marked alias a defaulted parameter, or a macro of its name | Asking an unmarked type for either is a compile error, so existing programs would not build. |
| **`#[data]` on an alias adds a constant of its name** | Chosen. `use` imports both, so the compiler resolves it, through globs and re-exports. A declaration reads it inside `{ const Sum: () = (); { use self::*; Sum } }`, and tells it from other values by its alignment. |

The constant alone leaves four holes, which were found by thought and are all in the test of pairs.

| Hole | What closes it |
|---|---|
| An unmarked `type Sum` hides the type that a glob brings, but not its constant | `tess-build` lists the unmarked aliases of all source files, by their tokens, and every name in that list counts as unmarked |
| An unmarked alias has the name of a `#[data]` type, or a built-in one such as `PublicKey` | The same list. The attributes record built-in names too, and `tess-build` then drops them |
| In a function, `self::*` does not see the function's own names | Each declaration has a constant beside it. If `self::*` lacks that, its aliases count as unmarked |
| `struct Pair<A, B>(A, B)` becomes `(B, A)`, or a parameter's default changes | Parameters are recorded like aliases. An alias in a default counts as unmarked |

The list resolves nothing, so it errs towards refusing: an unrelated `type Order` casts doubt on a stored `struct Order`. Marking it ends that.

## How a move is declared

The first plan was `#[data(was = "old::Path")]`. A line of its own serves too for a library's type, whose source the cell's author may not own, and for an alias that an older module knew only as it was written.

A line stays in the source, so it must not excuse a later change. It counts only against a module that lacks that line or the new path. If the type has arrived at its new path, whatever now has the old path is a successor, and may not take its place.

A first draft let every line count backwards, for a rollback. But a release that deletes `mod v1` and stores the successor looks just like the release before the move. So a line counts backwards only if no successor has taken the old path, or the newer module has a `replaces!` for the older.

## What cannot be seen

These are assumptions in [SECURITY.md](../SECURITY.md#limits). In each, a harmless pair of releases has the very same modules.

- A type keeps its path and changes its meaning, as a bare `u64` may. An alias that goes in one upgrade, and another that comes in the next, is a case of that.
- A `moved!` or a `replaces!` is false.
- In the one upgrade from a module of version 13, which has no paths, a namesake replaces a type that is deleted. A vouch is demanded if the new module has an alias there, or still has a namesake. Demanding it of every cell with a `#[data]` type would detect nothing, and only add a line.
- In the one upgrade from version 14 or 15, an alias changes that has a built-in name or stands behind a macro.
- A macro is given the name for an unmarked alias, and a marked alias or a type in the same item has that name too.

## Cost

Modules shrink, since types' lines lose their digests and `tess-build` drops the blank lines of unused items. These are bytes, as `tess build` of each version wrote them.

| | Version 15 | Now |
|---|---|---|
| `counter` | 13,529 | 13,329 |
| `wallet` | 181,837 | 180,787 |
| `event` | 311,793 | 311,133 |

Gatehouse's stored types now write their four aliases out. Marking them would have made each organiser add a `replaces!` for their own module. On real nodes, version 15 deployed Gatehouse's cells and the examples, and version 16 upgraded them with no line.

A `#[data]` tuple struct whose parameters all have defaults must be written `Sum<>` in another declaration, since `Sum` alone is also a generic function.

**Tests.** The kit's `declaration_pairs` holds all 1,024 pairs of 32 declarations to a table of their meanings, with one build. It does so from a module that version 15 built too. `declarations` has what needs two sources, and adds the very lines that refusals print.
