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

A marker for the person would also cover a key that is missing with its slot. It was dropped at first: it must spare keys that are made later, and two copies of a folder cannot agree on which those are, so a restore could erase a live key.

## A key that is missing with its slot

Two copies can agree on which keys are later after all, by the clock. `destroy` records its time for the person, a key's file has the time of its making, and a key that is no later than an erasure opens nothing.
Within one folder the clock does not matter, since a new key is dated after every erasure that is there. Keys of version 14 have no time, and count as earlier.

The record was first named under the keyring's salt. That misses a folder which has not been restored at all, and a backup that replaces the salt, so the records have salts of their own.
Counting erasures in place of dating them was considered, but a copy that had missed one would make a key that a merge then erases.

**Tests.** `a_key_that_is_missing_with_its_slot_when_its_person_is_destroyed_stays_erased`, which was expected to fail, and `a_person_who_is_destroyed_before_the_folder_is_restored_stays_erased`. `an_erasure_spares_a_later_key_…` guard the other side.

**Cost.** Each use of a key lists up to two more small folders, which was not measured. Version 14 takes a new key's file for damaged. Between folders that are merged, an erasure and a new key for one person are ordered only as well as the two clocks agree.
