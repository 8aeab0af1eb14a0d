# Bug 4624: a lost release freed a paid call's key

**Found by** a tester. A restore lost a release that had changed an argument's type, and an order that was pending under it. The bridge sent the call again, and it failed on the older module. That freed its `Idempotency-Key`, and the server's repeat was signed anew and charged again.

**Cause.** "Failed for its types" was taken for "has never run", which holds only on one chain.

**Fix.** At its start the bridge sets aside each open call that [may have run before a restore](bug-4623-a-paid-open-call-was-dropped.md), and that its cell cannot take now. It is then a lost call like any other, which `resend` brings back once the release is there. If such a call is sent all the same, and fails for its types or its method, its key gets 502.

The check comes before anything is sent, and waits 5 s at most. One that ran beside new calls is what gave [bug 4622](bug-4622-a-far-bridge-sent-one-call-at-a-time.md).

**Tests.** `an_open_order_waits_for_the_release_that_a_restore_has_lost` and `a_bridge_that_runs_through_such_a_restore_does_not_sign_the_order_anew`.

**Cost.** Three reads at a start for each cell with open calls, or 5 s if its subnet is down. A bridge that runs through the restore, against the manual, or starts before the subnet serves, uses up the nonce. The order then stays 502, and is not charged again, but cannot be resent.

[Bug 4826's fix](bug-4826-an-open-call-ran-on-an-older-release.md) has since replaced the check at the start.
