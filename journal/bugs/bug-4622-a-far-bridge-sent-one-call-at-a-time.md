# Bug 4622: a far bridge sent one call for each round trip

**Found by** a tester, with a bridge 120 ms from the nodes. After one call had outlasted its timeout, that cell took about 8 calls a second, and soon every call got 504.

**Cause.** [Bug 4280's check](bug-4280-resend-ran-orders-in-another-shop.md) of an open call's cell. Each new call waited for the checks before it, and then began its own. Checks shared a read only for 100 ms from its start, so beyond that distance they went one by one.

**Fix.** The check is deleted, since [a restored subnet no longer gives numbers out again](../numbers-after-a-restore.md).

**Test.** `a_far_bridge_sends_calls_side_by_side_while_it_repeats_a_pending_one`.

**Cost.** None.
