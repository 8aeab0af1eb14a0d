# Bug 1025: the bridge said 404 for a member that it had just answered as created

**Found by** the tester of the clients. With someone else asking for the name, 35 of 40 reads after a creation got 404.

**Cause.** A request joined a look-up that had begun before it, and shared its error.

**Fix.** A request that has shared an absence looks again. Any later look-up began after it, so it may share that one.

**Test:** `bridge::cells::tests::an_absence_is_not_shared_with_a_request_that_came_after_its_load_began`.

**Cost.** At most one more look-up for a request that gets 404.
