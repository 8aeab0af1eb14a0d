# Bug 1049: `tess status` left out a notice of recovery that it could not read

**Found by** the tester of the operator's tools.

**How it showed.** The owner's saved height was ahead of a restored chain. The status was healthy, without the notice.

**Cause.** The errors of those reads were dropped.

**Fix.** They are shown, and the command fails.

**Test.** `what_could_not_be_read_is_an_error_beside_what_could`.

**Cost.** None.
