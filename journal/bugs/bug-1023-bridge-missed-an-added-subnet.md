# Bug 1023: a running bridge found no name on a subnet that was added later

**Found by** the tester of the clients.

**How it showed.** It answered 404 until it was restarted.

**Cause.** The list of subnets was read once, at the start.

**Fix.** Each search for a name reads it. See [the design](../every-subnet.md).

**Test.** `a_running_bridge_finds_a_name_on_a_subnet_that_is_added_later`.

**Cost.** Those reads, once in 10 s for each name in use.
