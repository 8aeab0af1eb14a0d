# Bug 55: one liar silenced a Rust subscription for ever, and failed reads

**How it showed.** Once a subscriber had made a call, its replica repeated the last update. After ten minutes the subscriber had heard nothing, and
had sent 60 million requests. A read looped likewise until its timeout.

**Cause.** An answer below what the user had seen was asked for again from the same replica, with a new timer.

**Fix.** Only an update that the user is shown renews a subscription's timer. The source is asked again once for each height that the user has
reached. An overtaken read goes to another source. The TypeScript client and the driver's buyers never had the bug: they keep their timer, and
take an answer below the height that they asked for as a lie.

**Tests.** `a_subscription_leaves_a_replica_that_repeats_a_state_which_its_user_has_passed` and
`a_read_leaves_a_replica_that_keeps_answering_below_what_its_user_has_seen`. For the other clients: "a watch leaves a gateway that repeats a state
which its user has passed" and `a_buyer_gets_past_a_gateway_that_forges_outcomes_calls_nonces_early_or_repeats_an_old_state`.

**Cost.** A subscription leaves an honest replica too, if its user's own calls overtake every update for 2.5 s.

**Independent attack.** By reading, no way for a liar to keep a subscription was found. Distance alone could silence one: [bug 80](bug-80-distant-subscriptions.md).
