# Bug 1033: calls for a stalled subnet filled the bridge

**Found by** the tester of the clients. After 4,096 calls to a subnet without a quorum, every call to the healthy one got 503, and its outbox was not acknowledged.

**Cause.** All calls shared one semaphore.

**Fix.** Each subnet has 4,096 places for requests, and as many for acknowledgements. A name is looked up before a place is taken.

**Test:** `bridge::calls::calls_for_a_stalled_subnet_leave_room_for_the_others`.

**Cost.** The bound on memory grows with the number of subnets. Requests that still wait for their answers share the 8,192 connections.
