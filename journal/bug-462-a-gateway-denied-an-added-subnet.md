# Bug 462: a gateway that had just started denied that an added subnet's cells exist

**How it showed.** In the outside check, 28 good calls to an added subnet got the lasting rejection `UnknownCell`, in the first second after two restarts of a gateway.

**Cause.** The gateway went by its network file until it had read the list of added subnets.

**Fix.** Unless its last read of that list succeeded, it answers `Unavailable`. It reads the list every 2 s, so it can still deny a subnet for that long after the order that adds it.

**Test.** `a_gateway_denies_that_a_subnet_exists_only_once_it_has_read_the_list`.
