# Bug 2260: an older bridge store ordered twice after a restore or a suspension

**Found by.** The tester of the clients, on real processes.

**How it showed.** Ten calls were turned away, or lost in a restore. The store was copied, Bob ordered, and the copy was put back. Bob's repeat got 200 and a second charge.

**Cause.** A store knows that it has missed a call when the key's next nonce is above all that it has had (bug 814). The ten calls gave their nonces back, and Bob's took one of them.

**Fix.** A call with an idempotency key always takes a nonce past all that the store has had. Fillers use up the free ones below it first.

| Other option, not built | Why not |
|---|---|
| Lower the record when a nonce is given back | A copy that was made before the bridge saw the restore still has the high one |
| Doubt the store whenever the network's nonce is lower | Every restore would stop new keys for a day, and exactly ten missed calls would still pass |

**Cost.** One filler for each nonce that was given back. During a suspension each new key sends the fillers again, with at most 4,096 under way to a subnet. While there is no room for all of them, a new key gets 503.

**Test.** `an_older_store_notices_a_call_that_came_after_one_was_turned_away`.
