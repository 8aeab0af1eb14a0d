# Bug 4201: a restore of one subnet gave calls on another a second verdict

**Fixed.** Found by a tester's record, with a backup that was taken under load: an answer handler ran 95 times for 88 calls.

**The cause.** The restored subnet ran again what its backup had under way, and answered in new slices. The caller only counted its calls in flight, so it could not tell that these had been answered.

**The fix.** [Tickets](../tickets.md).

**The tests.** `a_call_that_a_restored_subnet_runs_again_is_answered_once`, and the seeded story beside it.
