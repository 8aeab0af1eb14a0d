# Bug 1651: after a failed sign-in, a device took an account that it had not asked for

**Found by** the tester of the clients and connectors, by reading.

**How it showed.** A stranger's passkey could sign in that device's first key, and would get the card that was then given there.

**Cause.** A key without a note counted as a sign-in of release 13 if the device had any other key. A failed sign-in leaves one.

**Fix.** The other key must lack a note too, as only that release's do.

**Test.** "after a sign-in has failed, the first key still takes no account unasked".

**Cost, and what else was considered.** None.
