# Bug 834: a read through the bridge was older than its last answer

**Found by** the tester of moves and the bridge. A forwarded call answered with the total 2, and the next read of the callee gave 1, from a replica that lagged.

**Cause.** A verdict raised only the called subnet's height.

**Fix.** A receipt does not say where its call went. So after a verdict from another subnet, a read first asks for its own subnet's newest certificate, until that is as late as the verdict's. Time alone would trust two subnets' clocks to agree, and the newest certificate alone would trust a gateway.

**Test:** `bridge::calls::a_read_of_another_subnet_is_no_older_than_the_last_verdict`.

**Cost.** Such a read takes a round trip more, and may wait for a block, or for as long as its subnet's clock is behind. It gets 503 if its subnet has stalled. A bridge that uses one subnet pays nothing.
