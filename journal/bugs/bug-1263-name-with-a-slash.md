# Bug 1263: a plain name with a slash needed every subnet

**Found by** the tester of the fixes for networks that change.

**How it showed.** `tess call shop/till` failed while another subnet was down, though `shop-till` worked.

**Cause.** Since the fix of bug 831, the search for a family fails on a silent subnet, and it came before the look at known names.

**Fix.** If the name is known as a plain cell's, and that cell's subnet has no such family, the others get the second that they get for any known name.

**Test.** `a_known_name_with_a_slash_needs_only_its_own_subnet`.

**Cost.** Such a name waits 2 s for a silent subnet, where others wait 1 s.
