# Bug 1052: `tess network-file` printed nothing while any subnet was down

**Found by** the tester of the operator's tools.

**How it showed.** That held up replacing a member of a healthy subnet.

**Cause.** It stopped at the first error.

**Fix.** It prints the file, with the silent subnet's last known addresses, names that subnet, and exits with 1.

**Test.** `what_could_not_be_read_is_an_error_beside_what_could`.

**Cost.** None.
