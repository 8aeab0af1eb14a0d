# Bug 831: `tess` said that a member did not exist, after a timeout

**Found by** the tester of the clients.

**How it showed.** The nodes were paused for a little longer than the timeout. `tess read lot/clock` said that there was no such cell.

**Cause.** The search for the family treated an error as absence. The search among plain names then succeeded, and found none.

**Fix.** The error stands unless some subnet has the family. The bridge uses the same code. The two libraries already kept that error.

**Test.** `a_family_that_was_not_read_is_not_taken_to_be_absent`.

**Cost.** None.
