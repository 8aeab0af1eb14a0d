# Bug 4282: the changelog's order of upgrading stopped the bridge

**Found by** a tester, who upgraded a bridge before the network, as the changelog said. It answered 503 until the network followed.

**Cause.** [Bug 4015's fix](bug-4015-an-older-bridge-charged-twice.md) assumed that a new bridge serves an older subnet. Every new `tess` refuses one, which may know only some of its calls.

**Fix.** The changelog and the guide to upgrading now have the bridge replaced just after the network. One of version 16 or older empties its outboxes and stops beforehand. Letting the bridge serve version 17 would have been a new mode, with no test behind it.

**Test.** None is new, since only the steps changed. `only_an_older_subnet_is_refused_a_change` covers the refusal.

**Cost.** A bridge is down from its stop until its successor starts on the upgraded network.
