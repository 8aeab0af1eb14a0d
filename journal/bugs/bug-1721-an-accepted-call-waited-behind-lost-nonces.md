# Bug 1721: after a restore, a restarted bridge left an accepted call at 202

**Found by** the tester of the clients' fixes.

**How it showed.** The call ran only when three unrelated calls had used up the nonces that the restore had lost.

**Cause.** A pool fills only nonces that its client knows to have been used. The new client was told of the accepted call, but drew nothing from it about the nonces below.

**Fix.** An accepted call counts as proof of all of them, both for filling and for the next nonce. Filling in the bridge alone would have left out `tess resend` and other programs that store their calls.
Without the second half, a new call would race a filler for its nonce.

**Test.** `an_accepted_call_alone_shows_that_the_nonces_below_it_are_to_be_filled`. **Cost.** None.
