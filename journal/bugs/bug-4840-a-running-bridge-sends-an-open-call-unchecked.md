# Bug 4840: a bridge that runs through a restore can send an open call unchecked

**Found by** reading, during the fix of [bug 4826](bug-4826-an-open-call-ran-on-an-older-release.md). It is open.

**Cause.** The bridge checks a call before it repeats it. But the pool sends a call by itself until its timeout, and again ahead of a later call to the same cell. And a call that was never seen to be accepted cannot be told from one that was signed just after the restore, since the bridge notes a block only every 30 s.

**Effect.** That of bugs 4822, 4823 and 4826, for a bridge that is not stopped for the restore, as the manual asks.

**A fix to try.** Have the pool hold a subnet's calls from the loss of its links until its program lets them go. There was no time to try it.

**Test.** `an_open_order_waits_though_the_restore_is_over_within_the_bridges_timeout`, which is expected to fail.
