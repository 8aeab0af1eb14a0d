# Bug 186: two types that are encoded alike changed places unseen

**How it showed.** A tester of the operator's tools found it, on real processes with no fault. With `struct Balance(u64)` and `struct Debt(u64)`, a stored `(Balance, Debt)` became `(Debt, Balance)`. `tess deploy` said "Upgraded", and a balance of 490 read as 0.

**Cause.** No description had the name of a type, and a wrapper was described as its content.

**Fix.** The new section `tess.named` ([bug 185](bug-185-set-becomes-a-map.md)) has the name of every `#[data]` type, and `tess deploy` compares it. A type must keep its name, as a field must, since nothing tells one that was renamed from two that changed places.

This was the fifth hole of its kind, so we went through every implementation of `Describe` for types that are described alike.

| Described alike | Now |
|---|---|
| a set of pairs, and a map | told apart |
| a set, and a struct with one list named `sorted` | told apart |
| a wrapper, its content, and another wrapper of that content | told apart |
| a tuple struct and a tuple; a unit struct and `()`; an empty enum and `Never` | told apart |
| two structs with the same fields, or two enums with the same variants | told apart |
| `Box<T>` and `T`; the variants `A(u8, u8)` and `A((u8, u8))` | they mean the same |
| `Raw` before other bytes, which is not decoded as it is described | does not build ([bug 188](bug-188-raw-not-last.md)) |
| members of one type in a tuple or an array; aliases; types of one name in two Rust modules; values of a const parameter that the encoding does not use | alike |
| what is inside `Raw` or `Vec<u8>`; a `Key`, `Ord`, `Describe` or Borsh that is written by hand | alike |

The last two rows are changes of meaning under one name, which the comparison does not claim to see.

**Test.** `two_types_that_are_encoded_alike_may_not_change_places` was seen to fail without the fix. The tester's upgrade is now refused, and the balance stays 490.

**Cost.** Renaming a `#[data]` type, or wrapping a member in one, now counts as a change. It needs `--force`, or for a stored item an `upgrade` handler. To keep an old type beside a new one, move it to a Rust module of its own.

**What is left.** A module of version 8 has no names, so the first upgrade from one is compared as before. No fix is possible that also lets it be upgraded to its own source: both orders give the same old description, and
the same new module is right for one and wrong for the other. Deploy the unchanged source with the new SDK first. `nor_may_they_in_the_first_upgrade_from_a_module_of_version_8` is expected to fail.

A tester showed the same gap in two more places. TypeScript declarations that were generated from a module of version 8 have no names, so their client misreads such a swap even after a proper conversion, until they are generated again.
And a method that is removed in the first upgrade from version 8 can come back with two such types swapped.

## Closed in version 10

Replicas refuse the first upgrade from such a module unless the new one names it, and so vouches for its types ([types.md](../types.md)). The expected failure became
`a_cell_of_an_older_sdk_goes_on_running_and_takes_only_a_module_that_names_its_own`.
