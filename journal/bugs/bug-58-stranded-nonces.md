# Bug 58: a Rust client's nonces went wrong with no liar

**How it showed.** A client that was saved just after `send`, and restored after a crash, had a gap that nothing filled, and none of its calls ever ran.
And a call that ran when it was sent again after `BadPass` left its nonce free, so the next call was signed with a used one.

**Cause.** The nonce was taken when a call was signed, but its bytes were kept only when the pool's task got to it. A rejection gave the nonce back, and
nothing took it again.

**Fix.** `sign` takes the nonce and keeps the call under one lock. A call that goes out again takes its nonce back, and every certified outcome raises the
next nonce. The driver, whose users are never saved and may not use a pool, signs with `sign_without_keeping`. The TypeScript client stores a call as it signs
it, and never gives a nonce back.

**Tests.** `a_client_that_is_saved_just_after_a_send_is_not_stranded`, `a_client_that_is_saved_just_after_signing_is_not_stranded`,
`a_call_that_runs_after_it_was_turned_away_uses_up_its_nonce` and
`a_call_that_is_signed_while_one_that_was_turned_away_goes_out_again_gets_the_next_nonce`.

**Cost.** A call that was signed and saved runs after a restore, ahead of the next one, even if it had never been sent.

**Independent attack.** No call can run twice, and no gap is left that the next call does not fill. But a rejection gave back more than its own nonce, in two
ways, both with no liar. The calls that had been signed after it were forgotten in the count, so new calls took their nonces, and one of each pair ended as
unknown. And an old call that was sent again for its outcome, and met `BadPass`, put the count back to its long-used nonce. Now the next nonce passes over those
of calls that are kept, as in the TypeScript client, and only a kept call gives its nonce back. `a_nonce_that_is_given_back_does_not_free_those_of_later_calls` and
`an_old_call_that_is_sent_again_and_turned_away_gives_no_nonce_back` failed before. Signing now looks through the client's unsettled calls.
