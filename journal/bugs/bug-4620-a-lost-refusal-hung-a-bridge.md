# Bug 4620: a restore that lost only a refused call hung a bridge

**Found by** a tester, and at the same time by reading for [bug 4720](bug-4720-calls-waited-a-timeout-behind-lost-nonces.md).

**How it showed.** After the restore every call to the cell got 504, acknowledgements included. If an order had been pending, no restart helped.

**Cause.** The pool leaves a cell's lost nonces alone while the bridge keeps any call to it. The bridge let it go on only if a *kept* call was lost. Refused calls, failed ones and fillers are not kept, and neither are discarded ones, so nobody filled their nonces.

**Fix.** A nonce counts as lost if the client knows that it was used, whether or not its call is kept. The pool may fill those unless a kept call among them needs its owner's word.

That permission used to last until the next kept call. A second restore, from an earlier backup, could then have had a paid order's nonce filled. It now ends with the next verdict.

**Test.** `a_bridge_that_ran_through_the_restore_goes_on_if_only_a_refusal_was_lost`, which fails without the fix. It ends with that second restore. The tester's script passes in all three forms, two of which have a pending order.

**Cost.** None beyond bug 4720's reads.
