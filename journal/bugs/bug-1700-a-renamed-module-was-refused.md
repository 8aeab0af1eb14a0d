# Bug 1700: renaming a Rust module made replicas refuse the upgrade

**Who found it.** The tester of cells, on real processes, after the fix of [bug 786](bug-786-aliases-and-namesakes.md).

**How it showed.** `Map<u64, model::Id>` could not become `Map<u64, types::Id>`, nor even name the same type by a re-export.

**Cause.** Written paths were compared for every name, though the compiler gives a `#[data]` type's real module, which another rule judges.

**Fix.** Only aliases are compared by their written paths.

**Test.** `the_path_of_a_type_may_follow_its_module`.

**Cost.** None.

**What is left.** An alias that is written as `model::Pence` cannot become `types::Pence`, since that looks just like `pounds::Sum` becoming `pence::Sum`. A `use` avoids the refusal.

Version 16 replaced this fix and its tests by [declared identities](../type-identity.md).
