# Bug 1822: after a restore, `tess resend` filled the nonce of another pending call

**Found by** the tester of the fixes of bugs 1721 and 1722, which caused it. No release had it.

**How it showed.** Two calls to one cell were pending, and the subnet was restored from before both. A resend of the later one exited with 0. The earlier one then never ran.

**Cause.** The resend told its client only of the named call. The pool took that for proof that every lower nonce had been used, and filled them all.

**Fix.** The resend first tells its client of the folder's pending calls to that cell with lower nonces, so each takes its own again. Of two with one nonce, the one accepted later wins.
A resend that gets a verdict now deletes the call's note of acceptance. Otherwise a finished call would count as pending, and run again unasked after a restore.

Two other designs were rejected, since `calls/` also has calls that were rejected, or that a resend saw finish, and nothing tells those from calls of unknown outcome:

- Sending every kept call would run finished ones again, whose effects other subnets may have kept.
- Filling no kept call's nonce would let one of them hold up the resend for ever.

So a filler may still take the nonce of a call that was last reported as unknown. Such a call was never promised to finish. A new `tess call` may still take a lost pending call's nonce, as in bug 1722.

**The same mistake elsewhere.** None was found, by reading. A bridge tells its client of all its open calls when it starts, by rising nonce, and stores an acceptance before it answers 202.
TypeScript looks among all the calls in its store before it signs each filler. A Rust client saves its accepted calls with its state, up to 65,536 of them.

**Test.** `a_resend_gives_earlier_pending_calls_their_lost_nonces`.

**Cost.** A resend reads two small files for each pending call of its folder. A repeated resend that cannot get the verdict again says unknown, where it said pending.

## A new call took a pending call's nonce

**Cause.** `tess call` read its nonce from the restored subnet, and did not look at its folder's pending calls.

**An attempt, which was undone.** `tess call` told its client of them first, as the resend does, so that they took their lost nonces again. That caused [bug 2044](bug-2044-a-call-reran-a-finished-one.md).

**Fix.** Both sending the lost call and passing it over are harmful, and only its sender knows which is less so. So `tess` does neither, and refuses the new call (`nonce.reserved`). The check is where a client signs, so it covers every command, and the fillers of a restore that comes
while a command waits. A resend of a call of unknown outcome is refused likewise if a pending retry has its nonce. The note of acceptance is now synced, since a promise rests on it.

Reserving the nonces of calls of unknown outcome was rejected: the retry would then take the next nonce, and both could run. Such a call is never said to be more than unknown, so no answer is wrong.

**Tests.** `a_new_call_neither_takes_a_pending_calls_nonce_nor_sends_that_call` and `a_resend_does_not_take_the_nonce_of_a_pending_retry`.

**Cost.** After a restore, one more command for each lost pending call. Every command lists one small folder.
