# Bug 4244: an order to renew the shares gave a replaced member its seat back

**Found by** a tester.

**How it showed.** `propose members` without a seat was run while a replacement awaited its activation, and was submitted after that. The leaver's keys were offered a share again, and the newcomer lost its seat.

**Cause.** The order holds the whole roster of the time of its proposal, and did not say which that was.

**Fix.** Activating a roster is stamped, an order for a roster is dated, and it fails if the stamp is later. `propose` refuses during a handover, when the stamp is older than the date and the roster is still the old one. It warns that it calls off a change which awaits its activation. Refusing that too would have blocked the manual's way to replace a member who fails the ceremony.

**Test.** `an_order_for_members_fails_if_another_has_been_activated_since_it_was_proposed`.

**Cost.** One kind of stamp. An order without a date, as from another tool, is not checked.
