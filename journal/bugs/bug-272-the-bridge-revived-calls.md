# Bug 272: the bridge ran calls that it had said it no longer sent

**How it showed.** An independent check suspended a shop's tenant for five seconds while two bridges took orders. 105 requests got 502, which is a last answer and says that the bridge has stopped sending the call.
45 of those calls ran, most as the tenant was resumed, and their idempotency keys went on giving 502. A server that read the cell, found no order and placed it anew would itself have set off the first.

**Cause.** The client library keeps a call that was turned away, and sends it ahead of the next, so that one user's calls run in the order of signing. The bridge ended the call, and the library did not.
After a restart the library had forgotten such calls, so a later one that was still open waited behind their nonces until new requests came.

**Fix.** The bridge promises no order, so its client drops those calls, and the next that is signed takes the nonce. If a call times out behind such a gap, the bridge fills it with a call of a method that no cell has.
A copy that was already on its way can still run, which is why 502 says "unknown".

Keeping the calls open until they had verdicts was the other way, and was not built. Five tries without a pass would all have run once the bridge had one, and a long suspension would have used up the room of every other tenant's calls.

**Tests.** `calls_that_the_bridge_has_stopped_sending_do_not_run_ahead_of_its_next` and `a_call_of_the_bridge_runs_though_an_earlier_one_was_turned_away_and_no_other_comes`.
