# Bug 2250: a gateway never said that a subnet does not exist

**How it showed.** The outside check, whose probes passed at 7789a83c, sent a call to subnet 999. A replica rejected it for good, but a gateway said `Unavailable`, so a raw client would retry for ever.

**Cause.** The last fix of [bug 462](bug-462-a-gateway-denied-an-added-subnet.md) removed the denial, because a list of added subnets that was read before a request came may lack a subnet that exists by then.

**Fix.** The gateway holds a call, read or subscription for a subnet that it does not know. At its next one-second tick it begins a reading of every subnet's list, with `find_subnet`, by which the Rust client proves an absence.
It denies the subnet only if that reading succeeded at every subnet and did not show it. Otherwise, and after 3 s of reading at most, it answers `Unavailable`.

Bug 462's page feared a queue that strangers fill. A held request keeps only its id or tag, and takes a permit of its connection and address. All unknown subnets share the room of one subnet, so they take none of a real one's. Without room the answer is `Unavailable` at once.

**Options.** Only the chosen one was built.

- Using the reading that runs every 2 s: it asks one subnet a turn, so the wait grows with the network, and it takes one replica's state, which may be from before the order.
- Denying numbers far beyond the last known one: a gateway that has just started does not know how many have been added, and the next number would still wait for ever.
- Serving the held request if the subnet turns up: that needs the whole request in memory, to save one retry.

The first draft also held a call of another network, which would have got `UnknownCell` in place of `WrongNetwork`.

**Cost.** The answer for an unknown subnet takes up to 4 s, where it came at once. While such requests come, the gateway asks every subnet's replicas for a certificate, and reads its list, once a second. While any subnet is down, none is denied.

**Test.** `a_gateway_denies_a_subnet_only_on_lists_read_after_the_request_came` replaces `a_gateway_never_denies_that_a_subnet_exists`, whose second half demanded this bug.
It keeps the first half and demands the denial. Then it kills the replicas and demands `Unavailable` for the next call, although the list has only just been read. No test adds a subnet while a request is held.
