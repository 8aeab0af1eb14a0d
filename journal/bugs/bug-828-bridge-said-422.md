# Bug 828: the bridge answered 422, "It changed nothing", after money had moved

**Who found it.** The tester of moves and the bridge.

**How it showed.** A payer took money and forwarded, the payee committed, and the payer's answer handler panicked. A server that believed the bridge's page would have ordered again.

**Cause.** The bridge gave 422 for every failure. It could do no better, since the verdict did not say which step had failed ([bug 777](bug-777-half-a-deal.md)).

**Fix.** For [an unfinished call](../unfinished-calls.md) the bridge answers 424 with the verdict `unfinished`, and `tess call` exits with 6. A status of 5xx was rejected, because HTTP libraries repeat those by themselves.

**Tests.** `neither_the_bridge_nor_tess_says_that_a_half_done_call_changed_nothing`, and in TypeScript "a failure after a committed step is told from one that changed nothing".

**Cost.** Servers and scripts have one more status and one more exit code to handle. An answer of 422 that an earlier bridge has stored is repeated as it was, for its 24 hours.
