# Bug 57: four replicas that said `NonceEarly` blocked calls at honest gateways

**How it showed.** Of 200 calls through one gateway, 44 were still being rejected after 30 s. In a pool with 7,000 calls a second the same lie used up the
budget for retries, and the median wait was 24.5 s.

**Cause.** `NonceEarly` alone earned no strike. A gateway gave a call up after two equal rejections, and a resend met the same two replicas.

**Fix.** Every rejection is a strike once another replica gets the call through. A gateway passes on a rejection only when f + 1 replicas have given it.
The TypeScript client and the driver's buyers hedge on every rejection alike, and never had the bug.

**Tests.** `four_replicas_cannot_keep_a_call_from_passing_a_gateway` and `four_replicas_that_call_every_nonce_early_do_not_use_up_the_retries`. For the other
clients: "a call gets past a gateway that says that every nonce is early" and
`a_buyer_gets_past_a_gateway_that_forges_outcomes_calls_nonces_early_or_repeats_an_old_state`.

**Cost.** Under true overload a gateway sends a call that is turned away to five replicas of 13, where it sent it to two, and its sender hears three round
trips later. An honest replica gets a strike for a call that really was early; its next answer halves that.
[`drill overload`](../../testing/drills/README.md#overload) was run three times before all of the fixes and three times after. Its rate R fell by a third, and 2.3 times R now leaves a backlog that outlasts the run.
How much of that is this fix's has not been separated.

**Independent attack.** By reading, and by running its tests on a busy machine. Nothing was found beyond what this page admits.
