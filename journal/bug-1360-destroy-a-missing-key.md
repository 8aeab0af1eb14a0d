# Bug 1360: destroying a person left no marker for a missing key

**Found by** the tester of the fixes for sealing.

**How it showed.** A key's file was missing when its person was destroyed. A backup brought it back, and her value opened again.

**Cause.** `destroy` passed over each id without a file, though the index named it.

**Fix.** Every id in the person's slots gets a marker. An id of version 13 still needs its file: it is computed from the name, so nothing shows that the key ever existed, or whose tenant it was.

**Test.** `a_key_that_is_missing_when_its_person_is_destroyed_stays_erased`.

**Cost.** A repeated `destroy` writes the markers again. A key that is missing together with its slot, or is of version 13, must be erased by its id.

## Keys of version 13

The reason above for leaving them out was wrong. In a folder that version 13 began, an absent key of that time counts as erased already, and belongs to all tenants. So a marker for it harms nobody, and `destroy` now always writes one.
`gatehouse forget` erased only the persons that were listed, and now also erases by id the keys of its buyer's fields. The tests are `a_key_of_version_13_that_is_missing_when_its_person_is_destroyed_stays_erased`, and that of bug 1523.

A marker for the person would also cover a key that is missing with its slot. It was dropped: it must spare keys that are made later, and two copies of a folder cannot agree on which those are, so a restore could erase a live key.
