# Bug 462: a gateway that had just started denied that an added subnet's cells exist

**How it showed.** In the outside check, 28 good calls to an added subnet got the lasting rejection `UnknownCell`, in the first second after two restarts of a gateway.

**Cause.** The gateway went by its network file until it had read the list of added subnets.

**Fix.** Unless its last read of that list succeeded, it answers `Unavailable`. It reads the list every 2 s, so it can still deny a subnet for that long after the order that adds it.

**Test.** `a_gateway_denies_that_a_subnet_exists_only_once_it_has_read_the_list`.

## The last 2 s

No list is ever known to be the present one, and a subnet that missed the order proves a short one. So the rule has gone: a gateway answers `Unavailable` for any subnet that it does not know, but for 65535, with which clients ping.
Holding the request until every subnet had been read again would have kept the denial, at the price of a queue that strangers fill. The shipped clients prove a subnet's absence themselves, so only a raw client with a wrong number now waits in vain.

The test is now `a_gateway_never_denies_that_a_subnet_exists`. Its second half demanded the denial, and demands the opposite.

That caused [bug 2250](bug-2250-a-gateway-never-denied-a-subnet.md), whose fix holds the request after all, and replaces the test.
