# Bug 761: `tess status` counted a node twice

**Found by** the tester of networks that change.

**How it showed.** A newcomer's entry had another member's address. It never started, and the status was 4 of 4.

**Cause.** The client did not compare the node that answered with the one that it had asked.

**Fix.** It does, for every user of a status. `propose members` refuses a repeated address.

**Test.** `a_node_at_two_seats_addresses_is_counted_once`.

**Cost.** None.
