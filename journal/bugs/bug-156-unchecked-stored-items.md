# Bug 156: an upgrade could falsify a library's stored item, or drop a list's entries

**How it showed.** A tester of the clients found two ways round [bug 16](bug-16-silent-failures.md)'s comparison, on real processes. A `#[stored]` item in a second crate had two fields swapped, and a balance of 490 became 0.
And a stored list of pairs became a `BTreeMap`, which dropped the repeated keys. `tess deploy` made both upgrades without a word.

**Cause.** Only the module's own crate is described in its interface, and there a set or a map is a list.

**Fix.** The SDK writes a second section, `tess.kept`, with every crate's stored items and the module's timers and answer handlers. It tells sets and maps from lists. `tess deploy` compares those as well, when both modules have one.
The interface is as it was, so tools that read it need no change. Gatehouse's terms are now `#[stored]`.

**Test.** `an_upgrade_is_refused_if_it_changes_a_librarys_item_or_makes_a_set_of_a_list` fails without the fix.

**Cost.** A module is a few hundred bytes larger. A cell that depends on another's crate for its types may be refused for a change in that cell's items, and then needs `--force`.

**Limits.** A module that an older SDK built has no such section, so the first upgrade from it is compared as before.

**Independent attack.** A second tester found that the first fix had brought bug 16 back. A change to a cell's own item passed if another crate had the old item too. Now both descriptions are compared,
and items that are alike are paired off one for one. `another_crates_item_of_the_same_name_hides_no_change` fails without that.

A third tester found that this named a library's changed item only if none of the cell's own had changed, and that depending on both versions of a library hid the change. Both are mended, and are cases of the same test.
