# Bug 1722: `tess resend` said pending of a call that a restore had lost

**Found by** the tester of the clients' fixes.

**How it showed.** After a restore another call took the nonce. The resend exited with 5 and promised a finish, though the call could never run.

**Cause.** The fix of bug 825 took a used nonce for proof that the acceptance had survived. It kept only a height, which both chains have.

**Fix.** An acceptance is kept with its block time, in `tess`, the bridge and a client's state. A resend that ends without a verdict checks that time against the chain's time gaps. If it is lost, the call is unknown and the note is deleted.
It is not "rejected", since other subnets may have kept what it did. The bridge already ends such a call as unknown, and its text no longer claims that it finished.

**Test.** `a_call_is_not_pending_once_a_restore_has_lost_it_and_another_has_its_nonce`. Its set-up was moved out of `a_resend_remembers_that_its_call_was_accepted`, which checks the same as before.

**Cost.** `Error::Pending` has one more field. A pending resend takes up to 2 s longer while its subnet is down. A pool does not make this check itself, which matters only if two programs share a key.
