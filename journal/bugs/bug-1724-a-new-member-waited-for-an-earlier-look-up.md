# Bug 1724: the bridge answered 503 for a new member while another subnet was down

**Found by** the tester of the clients' fixes.

**How it showed.** A member was asked for, then made, then called. The call waited out the timeout. Version 13 has it too.

**Cause.** The first look-up went on to search the dead subnet. The call shared it, and looked again only after a 404.

**Fix.** A look-up that began before a request speaks for it only by succeeding within 500 ms. Then those who wait share a new one, and whichever succeeds fills the cache.
The tester proposed joining no look-up from before the last verdict. A busy bridge has verdicts all the time, so it would share none, and the member may be made by another client.

**Test.** `a_request_does_not_wait_out_a_load_that_began_before_it`.

**Cost.** A slow name is looked up twice a second, and its 503 may come 500 ms later.
