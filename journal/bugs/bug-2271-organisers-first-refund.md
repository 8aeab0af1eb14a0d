# Bug 2271: a full store refused the organiser's refund

**Found by** the tester of the clients.

**How it showed.** The sale filled the quota, and `gatehouse refund` failed for an organiser who had only deployed.

**Cause.** A key's first call stores a nonce, and `refund` freed room only for its own rows.

**Fix.** The organiser's refund frees 64 bytes more. A row of padding written at `init`, as gates have, would not help events that exist already, so it was not tried.

**Test.** `a_full_store_lets_the_organisers_first_call_be_a_refund`.

**Cost.** The cell cannot tell a first call, so each such refund takes 64 bytes from the reserve until an order refills it.
