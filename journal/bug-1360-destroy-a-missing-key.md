# Bug 1360: destroying a person left no marker for a missing key

**Found by** the tester of the fixes for sealing.

**How it showed.** A key's file was missing when its person was destroyed. A backup brought it back, and her value opened again.

**Cause.** `destroy` passed over each id without a file, though the index named it.

**Fix.** Every id in the person's slots gets a marker. An id of version 13 still needs its file: it is computed from the name, so nothing shows that the key ever existed, or whose tenant it was.

**Test.** `a_key_that_is_missing_when_its_person_is_destroyed_stays_erased`.

**Cost.** A repeated `destroy` writes the markers again. A key that is missing together with its slot, or is of version 13, must be erased by its id.
