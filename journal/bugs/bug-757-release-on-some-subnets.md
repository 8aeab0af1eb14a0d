# Bug 757: a release was activated on only some subnets

**Found by** the tester of networks that change.

**How it showed.** A subnet missed the order. `activate` moved the other for good, and calls between them stayed pending.

**Cause.** Subnets without a pending version were dropped before the check that all were ready.

**Fix.** Every subnet must answer, and must wait for that version, have activated it or run it.

**Test.** `no_release_is_activated_while_a_subnet_has_missed_the_order`.

**Cost.** None. A subnet that fails between the check and its call still needs the command to be run again, which then says so.
