# Bug 779: a family's guard on `init` compared nothing

**Who found it.** The tester of cells, on real processes.

**How it showed.** `tess family` took a module whose `init` had two parameters swapped. A new member's price was 3, not 5,000.

**Cause.** The schema dropped the description of `init`, so the guard compared two empty ones. Its test passed because it offered a module with no `init` at all.

**Fix.** The schema keeps that description, and the new `init` must read what the old one did.

**Tests.** `a_family_with_creators_takes_no_module_whose_init_would_misread_them`. `each_guard_objects_to_a_change_of_its_own_type_and_to_no_other` changes each of the 13 types that guards compare, in modules that the SDK has built, to another of the same size. No other guard was empty.

**Cost.** Renaming a parameter of `init` now counts as a change, as it does for a method.

**What is left.** `Family::create` names no types. So nothing checks a creator that is upgraded to send other arguments, or that is allowed again after `--no-creators` without having been upgraded.
