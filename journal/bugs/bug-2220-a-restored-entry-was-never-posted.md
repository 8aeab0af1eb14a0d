# Bug 2220: an entry that a restore brought back was never posted again

**Found by** reading the bridge's code, and then shown on real processes.

**How it showed.** A bridge ran on through a restore that had lost its last acknowledgements. It kept warning that the method "has replied for an entry, but has not taken it", and the cell never learned the webhook's answer.

**Cause.** The bridge remembered an acknowledgement until a scan showed the entry gone. If the subnet stopped between the two, no scan ever did.

The first guess was that entries made after a restore could suffer too. They cannot, since an id begins with its block's time.

**Fix.** An acknowledgement now stops one attempt, and not all. An entry that is still there a minute later gets the warning, and is then posted again under the same `Idempotency-Key`.

**What else was considered.** Checking the acknowledgement's time against the subnet's time gaps would tell a restore from a careless cell. That needs another read and another rule, and webhooks must take repeats anyway.

**Test.** `an_entry_whose_acknowledgement_a_restore_has_lost_is_posted_again`. It shows the bug only if the node stops before the next scan, which is at most 100 ms away.

**Cost.** If a cell replies without taking its entry, that is posted and acknowledged again about once a minute.
