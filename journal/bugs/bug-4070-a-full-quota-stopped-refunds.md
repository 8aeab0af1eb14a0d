# Bug 4070: with a full quota, refunds, `restore` and `add-gate` stopped

**Found by** a tester. The 844th open return failed while the provider was down, and the 257th `restore` while buyers added passkeys.

**Cause.** Orders set room aside only for admissions, and all else shared 128 KiB. A `restore` frees more of that than it needs, and passkeys took the rest.

**Fix.** Each ticket adds the room for its own refund, which stays afterwards for the rows that a refund leaves. That also ends what was left of bug 2270 for new tickets. A new passkey first refills the reserve, as a join does. A sign-in may borrow from it until it lacks 64 KiB, since that voids a lost device's codes, and then refills it too. Buyers could drain any more.
With the other alignment of the padding, an old test showed that an unclear charge's row was counted four bytes short.

**Tests.** `a_full_store_takes_a_return_of_every_ticket_and_the_organisers_calls_after_them`, `passkeys_cannot_take_the_room_that_the_organisers_calls_free`, `a_full_store_takes_some_sign_ins_and_still_the_organisers_calls`, and `a_cancellation_over_the_quota_outlasts_a_rejection_of_every_refund`.

**Cost.** About 210 bytes for each ticket that is ordered, which is 105 MB for the largest venue.

**What is left.** Tickets from before version 18 have no such share. Each `restore` leaves a nonce for good, so no fixed room lasts for ever. Each buyer who orders [now has room for one](bug-870-restore-kept-passkeys.md#room-of-ones-own).

**The test of what is left** is `a_full_store_does_not_run_out_of_the_room_that_all_share`, which uses up the shared room with restores, and not with old tickets.
