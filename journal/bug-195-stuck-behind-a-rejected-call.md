# Bug 195: a Rust call behind a rejected one was stuck, and then ran after a later one

**How it showed.** A tester of the clients signed two calls. The first was turned away as `Suspended`, and the tenant was resumed. The second waited out its timeout. A third took the first one's nonce, and the second ran after it.

**Cause.** A rejection dropped the call and gave its nonce back, though later calls waited for that nonce.

**Fix.** A call that is turned away is kept as given up for as long as a later call to its cell is kept, and goes out again ahead of that one, as in TypeScript ([bug 150](bug-150-stuck-behind-a-call.md)). Its caller was told
`Unknown`, which says that it may yet run. Once no later call needs it, it is dropped and its nonce is given back, as before. Every such rejection is about the sender and the cell, so it keeps out no call that could otherwise run.

A call that ends as `Rejected`, the one error which says that it did not run, is never sent again. Its bytes can never take a nonce, so the next call to be signed fills the gap, ahead of those in between. That takes signing for the wrong network, and `Client::sign` now says so.

**Tests.** `calls_behind_one_that_was_turned_away_are_not_stuck_and_run_in_the_order_of_signing`, seen to fail without the fix, and `calls_that_are_all_turned_away_are_not_sent_again_with_the_next`. The tester's three calls now run in order.
Half of `a_nonce_that_is_given_back_does_not_free_those_of_later_calls` required the old order after `TenantFull`. It now makes its gap with `WrongNetwork`, and asserts the same.

**Cost.** A call that was turned away can now run without being sent again by its caller, and nobody is told its verdict. If the client is saved while such a call is kept, the restored client treats it as any other that was given up. The saved format is unchanged.
