# Bug 4243: going back from a second local upgrade lost the calls in between

**Found by** a tester.

**How it showed.** A network of `tess up` was upgraded, went back, saved calls, and was upgraded again. Going back as the manual says gave 5 where 1,005 had been saved.

**Cause.** The second copy was named `data.before-17.1`, which no page mentioned.

**Fix.** The newest copy always takes the plain name, and the one that had it gets a number.

**Test.** `the_copy_to_go_back_to_is_that_of_the_last_upgrade_and_earlier_ones_stay`.

**Cost.** One rename.
