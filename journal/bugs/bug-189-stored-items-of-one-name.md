# Bug 189: two stored items of one name made `tess read` show a false value

**How it showed.** A tester of the operator's tools found it, on real processes with no fault. To convert a value, a cell kept its old constant beside the new one, and left `#[stored]` on both.
`tess read c` printed `balance: 0, debt: 490`, and `tess read c acct` printed `balance: 490`, at one height.

**Cause.** The interface listed both types. One command took the first and the other the last, in the linker's order.

**Fix.** `tess build`, `tess deploy` and `tess dev` refuse a module that describes one value, or one map, with two types. For a module that is deployed already, `tess` and TypeScript's `interfaceOf` treat that item as bytes.
A value and a map may share a name, since their keys differ. `tess read` showed only one of the two, and now shows the map as `NAME/`.

**Tests.** `two_stored_items_of_one_name_are_refused_or_else_shown_as_bytes`, `a_value_and_a_map_of_one_name_are_both_shown` and "a stored value that a module describes with two types is read as bytes" were seen to fail without the fix.
The tester's two cells are now refused. With one of them deployed by the old `tess`, both commands show the same bytes.

**Cost.** Such a cell must take `#[stored]` off its old constant, and `--force` does not help.

**Independent attack.** A tester of the operator's tools moved the true constant to a library, whose items are not in the interface, and `tess read` showed the false value again. `tess deploy` now refuses a cell's item that has a namesake
of another type in a library. `a_stored_item_may_not_get_a_namesake_of_another_type_in_a_library` shows it. A cell that only calls another cell's crate may have such a pair rightly, so `--force` allows it, and later upgrades may keep it.

A second tester found that this refused the first upgrade from version 8 to unchanged source, if a pair differed only in the names of types. Such a pair now counts as one that the old module had.
