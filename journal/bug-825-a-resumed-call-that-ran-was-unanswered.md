# Bug 825: `resume()` said that a call which had run could not run

**Found by** the tester of the clients.

**How it showed.** A program was killed after paying 500 to a cell on an added subnet, and started again while subnet 0 was down. `resume()` gave `Unanswered`, so the user paid again.

**Cause.** A resend first learns the subnet's key, and that read's error went straight to the caller. `tess resend` had the same mistake: any early error gave exit 1, which means "can never run". A watch ended at the same read, though it should outlast any outage.

**Fix.** Every wait for a signed call ends in `Outbox.awaitEnding`, which lets out only the outcome, `Undecoded` or `NoOutcome`. `tess resend` exits with 4 unless the call's bytes are rejected. A watch goes on trying to learn its subnet.

**Test.** `a stored call whose subnet cannot be learned ...` in `endings.test.ts`; `a_resend_that_fails_early_leaves_the_call_unknown`.

**Cost, and what else was considered.** A mistyped name for `tess resend` now exits with 4 too. The tester also suggested storing learned subnets. That would make the store a source of trusted keys, and the answer is true without it.
