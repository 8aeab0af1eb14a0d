# Bug 779: a family's guard on `init` compared nothing

**Who found it.** The tester of cells, on real processes.

**How it showed.** `tess family` took a module whose `init` had two parameters swapped. A new member's price was 3, not 5,000.

**Cause.** The schema dropped the description of `init`, so the guard compared two empty ones. Its test passed because it offered a module with no `init` at all.

**Fix.** The schema keeps that description, and the new `init` must read what the old one did.

**Tests.** `a_family_with_creators_takes_no_module_whose_init_would_misread_them`. `each_guard_objects_to_a_change_of_its_own_type_and_to_no_other` changes each of the 13 types that guards compare, in modules that the SDK has built, to another of the same size. No other guard was empty.

**Cost.** Renaming a parameter of `init` now counts as a change, as it does for a method.

## A creator that changes

`Family::create` names no types. So nothing checked a creator that was upgraded to send other arguments, or that was allowed again after `--no-creators` without having been upgraded.

| Option | Why, or why not |
|---|---|
| Compare the modules when a creator is upgraded or allowed | They may be on different subnets, and a module does not say which family it asks. |
| Have `Family::create` describe its tuple | `(5000u64, 3u64)` has no names, so this very bug would pass. Borrowed members and long tuples would cease to build. |
| Refuse untyped requests once `init` has changed | The manual's steps for changing `init` would cease to work for every creator that exists. |
| **Give `#[init]` a typed stub, as `#[call]` has** | Chosen. `typed_init::create` names the parameters and types that the creator was built with. The digest goes with the request to the name's home, which checks it as for any call. |

**Test.** `a_creator_that_was_built_for_another_init_creates_nothing`.

**Cost.** `#[init] fn name` now declares a type `typed_name` ([bug 1705](bug-1705-init-clashed-with-a-module.md)). Replicas of version 13 do not understand the typed request.

**What is left.** A creator that still uses `Family::create` names nothing that could be checked, like a caller that uses `Call::new`.

## An untyped creator

A call of `Call::new` runs only while its method has the types that it first had, and now so does `Family::create`. When a family gets an `init` that does not read the old one's arguments, its managers record the old types, in the rows that cells have for former methods.
So exports carry them with no new part. The row goes when those types come back, or with the family. Changes before version 16 left no record, so "first" counts from the upgrade.

We had turned this option down, since the manual's steps for changing `init` would fail for untyped creators. They now move to the typed stub in the step that upgrades them anyway. It costs an untyped creation one more read.

The test that was expected to fail swapped two `u64` variables in the creator, which the typed stub would pass too. `a_creator_that_names_no_types_creates_only_while_init_has_its_first` replaces it.
