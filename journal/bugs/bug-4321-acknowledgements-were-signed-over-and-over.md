# Bug 4321: an acknowledgement that waited was signed over and over

**Found by** a tester, once, in overload. The copies filled the room that all outboxes of a subnet share.

**Cause.** The attempt took a 504 for a failure, and called again while the first call was still open.

**Fix.** An acknowledgement waits for its call's last answer.

**Test.** `an_acknowledgement_that_waits_is_not_signed_again`.

**Cost.** The log no longer says "did not reply" while that call is open.
