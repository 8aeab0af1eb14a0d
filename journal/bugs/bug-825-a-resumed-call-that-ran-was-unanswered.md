# Bug 825: `resume()` said that a call which had run could not run

**Found by** the tester of the clients.

**How it showed.** A program was killed after paying 500 to a cell on an added subnet, and started again while subnet 0 was down. `resume()` gave `Unanswered`, so the user paid again.

**Cause.** A resend first learns the subnet's key, and that read's error went straight to the caller. `tess resend` had the same mistake: any early error gave exit 1, which means "can never run". A watch ended at the same read, though it should outlast any outage.

**Fix.** Every wait for a signed call ends in `Outbox.awaitEnding`, which lets out only the outcome, `Undecoded` or `NoOutcome`. `tess resend` exits with 4 unless the call's bytes are rejected. A watch goes on trying to learn its subnet.

**Test.** `a stored call whose subnet cannot be learned ...` in `endings.test.ts`; `a_resend_that_fails_early_leaves_the_call_unknown`.

**Cost, and what else was considered.** A mistyped name for `tess resend` now exits with 4 too. The tester also suggested storing learned subnets. That would make the store a source of trusted keys, and the answer is true without it.

## Rust and `tess` forgot `Accepted`

Only the wait that had seen `Accepted` knew of it. So a call that was pending became unknown at the next resend, once the replicas were silent or had forgotten it.

A Rust client now remembers each accepted call until its last verdict, and saves it with its state. The flag of a saved call became a tag with a third value, so version 13's states read as before. `tess` notes the height beside the call,
and ignores the note if the nonce shows that a restore has lost it.

A rejection still ends a resend early, now as pending with that rejection. Waiting on, as TypeScript does, was considered, but the bridge needs the rejection to find out that a verdict has expired.

**Test.** `an_accepted_call_stays_pending_through_resends_and_restarts`, and `a_resend_remembers_that_its_call_was_accepted`. **Cost.** `Error::Pending` has one more field, and a client holds a call's bytes until its last verdict.

## A lost call that reads as pending

A restore can lose the block that accepted a call. Until the restored subnet can be read, that looks just like an outage.

**The bridge** now gives 202 only after a certified read has shown that block to be on the chain, and otherwise 504. Both tell the sender to repeat under the same key, so nobody orders again. It still remembers the acceptance, and goes on sending the call.
The test is `a_lost_call_is_not_pending_before_the_restored_subnet_can_be_read`. It costs one read for each 202, and up to 10 s more for the answer in an outage.

**`tess` and the libraries cannot tell.** `a_resend_remembers_that_its_call_was_accepted` demands "pending" while the subnet is down, as above, and `tess` sees exactly the same after a restore. "Unknown" would be the worse answer: without an idempotency key, that user may pay again.
So "pending" is made true instead. A resend runs the lost call unless another has taken its nonce. The libraries already sign past every call that they know to be accepted, and `tess` now refuses to take such a nonce ([bug 1822](bug-1822-a-resend-filled-the-nonce-of-another-pending-call.md)).
The test is `a_lost_call_that_reads_as_pending_gets_its_verdict_whatever_is_called_meanwhile`. What is left is a key that is also used from another folder, which SECURITY.md states. The call then reads as unknown as soon as the subnet can be read.

**The bridge's test was too lenient.** It repeated the request until it got 504, so any number of false 202s could come first. It now skips one answer, whose read may predate the restore, and demands 504 of the next, whose read begins only after that answer.
