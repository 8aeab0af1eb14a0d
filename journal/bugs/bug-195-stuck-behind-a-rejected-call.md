# Bug 195: a Rust call behind a rejected one was stuck, and then ran after a later one

**How it showed.** A tester of the clients signed two calls. The first was turned away as `Suspended`, and the tenant was resumed. The second waited out its timeout. A third took the first one's nonce, and the second ran after it.

**Cause.** A rejection dropped the call and gave its nonce back, though later calls waited for that nonce.

**Fix.** A call that is turned away is kept as given up for as long as a later call to its cell is kept, and goes out again ahead of that one, as in TypeScript ([bug 150](bug-150-stuck-behind-a-call.md)). Its caller was told
`Unknown`, which says that it may yet run. Every such rejection is about the sender and the cell, so it keeps out no call that could otherwise run.

A call that ends as `Rejected`, the one error which says that it did not run, is never sent again. Its bytes can never take a nonce, so the next call to be signed fills the gap, ahead of those in between. That takes signing for the wrong network, and `Client::sign` now says so.

**Tests.** `calls_behind_one_that_was_turned_away_are_not_stuck_and_run_in_the_order_of_signing`, seen to fail without the fix. The tester's three calls now run in order.
Half of `a_nonce_that_is_given_back_does_not_free_those_of_later_calls` required the old order after `TenantFull`. It now makes its gap with `WrongNetwork`, and asserts the same.

**Cost.** A call that was turned away can now run without being sent again by its caller, and nobody is told its verdict. If the client is saved while such a call is kept, the restored client treats it as any other that was given up. The saved format is unchanged.

## When the later call was turned away too

**How it showed.** An independent tester of the clients broke that fix on a real network, by sending *both* calls while the tenant was suspended. After it was resumed, the second was stuck when it was sent again, and then ran after a third.

**Cause.** The first fix dropped turned-away calls from the end of the line, one after another, and gave all their nonces back. But their callers still held bytes that could run, and a new call took a nonce below those.

**Fix.** A turned-away call gives its nonce back only if it is the one call kept for its cell, and no later nonce has been handed out. The next call then takes the same nonce, so at most one of the two runs, and nothing can run out of order.
Every other call is kept as given up. The lone call is not kept, as it is in TypeScript, so that a program which makes one call at a time does not have each refused attempt run with its next.

**Tests.** `calls_that_are_all_turned_away_are_not_stuck_and_run_in_the_order_of_signing` was seen to fail without the fix. It replaces a test that required the old behaviour ([changed tests](../changed-tests.md)).
`calls_that_are_turned_away_one_at_a_time_are_not_sent_again_with_the_next` passes before and after it. The tester's cases now run in order, through nodes and through gateways.

**Cost.** Once two calls to a cell have been turned away together, they and every later one are kept, and go out again with each new call, until the obstacle is gone. Then all of them run, as in TypeScript.

**A second attack** found that this held: of 5,101 random calls of 60 users under repeated suspensions, none was stuck or out of order.

## A verdict that nobody was told

**Cause.** A call that went out again for a later one had a callback that dropped its receipt. A resend within 90 s could fetch that, but `ConnectionPool::call` and a restored client give their program no bytes to resend.

**Fix** (rule `end.untold`). The client keeps the last 128 such calls with their receipts, and `Client::take_late_receipts` hands them over. Taking their nonces with fillers would leave no verdict to tell,
but it races with copies that replicas hold, and the documents promise that such a call is sent ahead of the next.

**Test.** `the_verdicts_of_calls_that_ran_with_a_later_one_are_kept_for_their_client`, after a timeout and after `Suspended`. It found none with the old callback.

**Cost.** 40 bytes for each client, and up to 128 calls and receipts if the program never asks. They are not saved, so the saved format is unchanged.
