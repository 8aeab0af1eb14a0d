# Bug 4023: after a restore, a paid order could be placed again only by paying again

**Found by** a tester. The manual said to resend a lost call, which the bridge could not do. The same key got 502, and a new key a second charge.

**Cause.** The bridge kept answers but not calls, and used up the lost nonces with its next call.

**Fix.** It keeps each call that replied and may have made ids, for as long as an answer. While the cell lacks such a call's nonce, it signs nothing there, and its pool fills no nonce. `--lost-calls resend` makes those calls open again, with fillers between them, and `discard` gives them up. Acknowledgements are sent again too, so that later calls find what they did, but alone they hold nothing up.
A call for another release than the cell's would only use up its nonce, so the resending stops before it.

| Other option | Why not |
|---|---|
| Resend without asking | A call such as "cancel order 5" may find another order 5, and other subnets keep what a forwarded call did |
| Make `new_id` from the `Idempotency-Key` | A key may be used again after a day, and the new order would get the old one's "paid" |
| Keep the keys on the chain | A restore loses them with the call |
| Keep and hold every call | Gatehouse would store 5,000 joins a second, and stop after each restore, for calls that it repeats by itself |
| Reserve each kept call's nonce in the client | A day of calls would stay in memory |

**Tests.** `lost_orders_wait_for_the_owners_word_and_then_come_back_without_a_second_charge`, for three points of restore, and `a_bridge_that_ran_through_the_restore_leaves_the_lost_nonces_unused`.

**Cost.** A day of such calls on disk, and a wait for one more sync where a call has no key. One read before a run's first call to such a cell. After a restore the cell takes no call from the bridge until the owner has chosen.

**What is left.** A call without a key to a module that only forwards to one that makes ids is not kept. Nor is any call that an earlier release made.

## Forwarded calls

They are now kept with or without a key. The reason not to was Gatehouse, whose cell forwards its draw and whose joins have no keys. It now says `keep_calls = false`, so the default is the safe one. `a_lost_call_without_a_key_is_sent_again_if_it_was_forwarded` passes.

The bytes of a call that an earlier release did not keep are gone, and no code can bring them back. A bridge that finds such a restore [takes no new key until its owner decides](../unknown-pasts.md).
