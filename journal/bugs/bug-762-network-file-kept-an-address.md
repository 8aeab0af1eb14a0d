# Bug 762: `tess network-file` kept a moved member's old address

**Found by** the tester of networks that change.

**How it showed.** A member moved by an order with its old keys, and the file still had the old address.

**Cause.** Only seats whose keys had changed were rewritten.

**Fix.** Every seat gets the roster's address.

**Test.** `status_and_backup_ask_the_present_members_while_leavers_run_and_once_they_are_gone`.

**Cost.** After a resharing, an address that was only edited in the governor's own file is not passed on.
