# Bug 1701: a type that was kept in `mod v1` was refused as another type

**Who found it.** The tester of cells, on real processes, after the fix of [bug 786](bug-786-aliases-and-namesakes.md).

**How it showed.** `Bill` moved to `mod v1`, as the manual advises, and a changed type took its name. A timer or a map that kept `v1::Bill` was refused.

**Cause.** The successor was taken for the old type, which then seemed not to have moved. The hash of a description left out the names of inner types, and a type that was not stored had no hash and counted as equal.

**Fix.** Every `#[data]` type's line has a digest of its members as they are written, and replicas hash nothing. Types of one item that go from one module to another are judged together: if one has moved, so have the others.
That covers a successor that differs only in an inner type, and a `mod v1` that holds copies of unchanged inner types.

| Option | Why, or why not |
|---|---|
| Add inner names to the replicas' hash | A successor that is not stored still has none. |
| Have the compiler hash each type's whole description | A generic type has none until it is used. Copies of unchanged inner types would still be refused. |
| **A digest of the source, and moves judged together** | Chosen. |

**Test.** `a_type_that_has_moved_may_leave_its_name_to_a_successor`.

**Cost.** 20 bytes for each type. A namesake goes unseen if, in the same item and release, another type really moves between the same two modules.

**What is left.** A successor with the very same name and members is still taken for the old type. Those two releases are exactly those of a cell that adds `pence::Sum` beside `pounds::Sum` and begins to store it.

Version 16 replaced this fix and its tests by [declared identities](../type-identity.md).
