# Bug 1702: a generic alias, or a new variant, counted as an alias that had changed places

**Who found it.** The tester of cells, on real processes, after the fix of [bug 786](bug-786-aliases-and-namesakes.md).

**How it showed.** `BTreeMap<u32, Pence>` could not become `ById<Pence>`, nor `Flat(Pence)` become `Flat(u64), Daily(Pence)`.

**Cause.** Positions are those in the source, and were compared across a whole declaration. But a generic alias may put its arguments anywhere, and two variants cannot be confused.
`#[stored]` made the same mistake: it took the last argument of `Balances<Id>`, an alias of a `Map`, for the value.

**Fix.** Nothing is compared below a name that only one release has. An alias counts as having changed places only within one field, parameter or tuple, since names fix the order of all else.
Dropping that rule altogether was rejected: `(Pounds, u64)` could then become `(u64, Pounds)`.

**Tests.** `a_generic_alias_may_come_and_go` and `an_alias_may_leave_one_variant_as_another_takes_it`. `no_alias_or_namesake_takes_anothers_place_at_any_depth` gained the case of a tuple struct.

**Cost.** `Vec<Pounds>` may become `List<Pence>` unseen, as with any new alias.

Version 16 replaced this fix and its tests by [declared identities](../type-identity.md).
