# Bug 185: a set of pairs that became a map dropped stored entries

**How it showed.** A tester of the clients and a tester of the operator's tools each found it, on real processes with no fault. A `Value<BTreeSet<(u32, u32)>>` held three seats of one user.
`tess deploy` upgraded it to a `BTreeMap<u32, u32>` without a word, and the next call wrote back only one of them.

**Cause.** [Bug 156](bug-156-unchecked-stored-items.md)'s `tess.kept` describes both as a sorted list of pairs, but a map drops repeated keys.

**Fix.** The SDK writes a third section, `tess.named`, which tells sets from maps and has the names of types ([bug 186](bug-186-types-change-places.md)). `tess deploy` compares it too, when both modules have one.
The other two sections are as they were, so clients, the digests of typed calls and upgrades from version 8 to the same source are not affected.

A module of version 8 does not say which of the two it has, so the first upgrade from one cannot be refused. Instead the SDK now checks, when it reads a stored value that has a set or a map in it, that nothing was dropped.
Otherwise the handler traps, and the bytes stay for a module that reads them as a list. That also covers a forced upgrade.

**Tests.** `a_set_of_pairs_may_not_become_a_map` and `nor_does_a_map_drop_what_a_module_of_version_8_stored_as_a_set` were seen to fail without the fix. `the_released_descriptions_of_maps_and_wrappers_are_as_they_were` guards what must not change.
The testers' upgrade is now refused. From their own module of version 8 it passes, the next call traps, and all three seats are kept. Five such modules were upgraded to their own source without `--force`.

**Cost.** Modules are larger: the section by 2.8 KB of 52, and the wallet by 8.5 KB of 72. Reading a stored value that has a set or a map takes one more pass over it. Other values cost the same.
An `upgrade` handler that wants to drop repeats must read the old value as a list.

**Limits.** In the first upgrade from version 8, a set in the arguments of a waiting timer or call can still become a map unseen. That is the open part of bug 186.

**Independent attack.** A tester of the operator's tools went *back* to a module of version 8, which has no names and no check for repeated keys. The comparison was skipped, and two seats were dropped.
`tess deploy` now refuses a module that lacks a description which the running one has. `a_cell_does_not_go_to_a_module_of_version_8_unless_that_is_forced` shows it. So a rollback to an old `.wasm` needs `--force`, or a build with the present SDK.
