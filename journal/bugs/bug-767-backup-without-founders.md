# Bug 767: `tess backup` failed once the founders were gone

**Found by** the tester of networks that change.

**How it showed.** `tess status` showed 4 of 4, and a backup in the same folder said that too few served.

**Cause.** It took the network out of the verifier, and so lost the epochs that had been noted.

**Fix.** Its pool gets the verifier itself.

**Test.** `status_and_backup_ask_the_present_members_while_leavers_run_and_once_they_are_gone`.

**Cost.** None.
