# Bug 2044: after a restore, `tess call` ran a finished call again unasked

**Found by** the tester of an attempt at the rest of [bug 1822](bug-1822-a-resend-filled-the-nonce-of-another-pending-call.md), which caused it. No release had it.

**How it showed.** A call across subnets was reported as pending, and then finished. After a restore and `realign`, an unrelated call to that cell sent it again, and the far cell held 200 for 100.
With four such calls whose far subnet was down, new local calls also ended as unknown after 20 s.

**Cause.** `tess call` first sent all of its folder's pending calls to that cell. A note says only that a call was pending when it was last seen, and another subnet may have kept its effects.

**Fix.** The attempt is undone, with its changes to tests. A lost call that never runs is the lesser harm, and its sender can still choose `tess resend` first.

**Test.** The code is version 14's again, on which the tester's scripts pass. `a_call_is_not_pending_once_a_restore_has_lost_it_and_another_has_its_nonce` again demands that a new call sends no earlier one.
