# Bug 90: two bad gateways could end a call although a good one was listed

**How it showed.** On real processes, two of three gateways passed a call on and answered it with a lasting rejection. `tess --via-gateways call` gave up after 0.2 s, and the
TypeScript client after 1.2 s. Both said that the outcome was unknown, though the third gateway had it. After `NonceUsed` they also forgot the call.

**Cause.** Both believed two gateways, and the Rust client one if only two were listed. That assumes a single liar, but anyone may run a gateway, and one good one is promised to be enough.

**Fix (rule E1).** Gateways end a wait only if every listed one gives the same rejection. In Rust that goes for reads too. A gateway that is down never agrees, which has two consequences.
- A client that is told `NonceUsed` reads its nonce without waiting for the others, so that its next call is not held up. The first call goes on waiting.
- A TypeScript application may wait without a limit, as the storefront does. So two gateways are still enough once the call has gone to all, and has had no verdict for the default wait, of 30 s or more.

**Tests.** `bad_gateways_cannot_end_a_call_or_a_read_while_a_good_one_is_listed` and `a_client_learns_its_nonce_although_a_gateway_that_is_down_cannot_confirm_the_rejection`; in
TypeScript, "two gateways that say NonceUsed cannot end a call whose outcome the third is slow to bring", and the same for `Suspended`. All failed without the fix.
`a_gateway_cannot_strand_a_clients_calls_by_naming_a_false_nonce` relied on one of two gateways ending a call. Its gateways now lie until both have been asked, and it demands the same.

**Cost.** While a listed gateway is down, a true rejection ends a request only at its timeout, or on the word of f + 1 replicas. The same goes for a TypeScript client with more than
three gateways, which rule H4 keeps from dialling the fourth for 20 s. It then reports an unknown outcome without the reason.

**Independent attack.** By reading only. The early read of the nonce is certified, and cannot let a call run that rests on an old state (bug 4), since that call keeps its old nonce.
