# Bug 1821: a type kept in `mod v1` was refused if its successor was written alike

**Who found it.** The tester of cells, on real processes, after the fix of [bug 1701](bug-1701-a-type-in-mod-v1-was-refused.md).

**How it showed.** In `struct Bill { sum: Sum }`, `Sum` was widened. It was an alias, or a type of another module. The old types went to `mod v1` for the timers that were set, and replicas refused `v1::Bill` as another type.

**Cause.** The digest is of the members as they are written, so the new `Bill` was taken for the old one, which then seemed not to have moved.

**First fix.** If one release describes both types, and differently, then the one that has the other release's path is a successor, whatever its digest.

| Option | Why, or why not |
|---|---|
| Compare one path's descriptions in the two releases | A new variant of an inner enum would let `pence::Sum` replace `pounds::Sum`. |
| Have the compiler hash every type's description | That would cover a successor that is not stored, but evaluates descriptions that nothing uses today. Not tried. |
| **Compare the two types within one release** | Chosen. Generic types are left out, since `Sum<u8>` and `Sum<u64>` differ though `Sum` has not changed. |

**Cost.** A field in the line of each generic type, and a hash of each declaration when a schema is read.

**What that left.** Such a successor is still refused if it is generic, or if no item, timer or answer's context has it. Nothing is changed, and another name for it avoids the refusal.

## Why the rest stayed open

These ways were weighed, and not built:

| Option | Why not |
|---|---|
| Describe methods in `tess.declared` too | Each type that is described there can pass for a successor, and [bug 2072](bug-2072-an-unchanged-type-passed-for-a-successor.md) shows that this test can be fooled. It would widen a wrong answer to remove a refusal that another name avoids. Every module would grow too. |
| Find the successor in `tess.named` | That has no modules, so a third type of the same name would be taken for it. |
| Have the compiler hash every type's description | It widens bug 2072 in the same way, and a recursive type has no description to hash. |

## Fixed in version 16

Nothing guesses at successors now. `moved!` says that the type has gone to `mod v1`, however its successor is written. See [declared identities](../type-identity.md).

**Test.** `a_type_that_has_moved_may_leave_its_name_to_a_successor_which_cannot_take_its_place`.
