# Bug 3660: a gateway sent updates after it had ended their subscription

**Found by** [the outside check](../promise-check.md#updates-after-a-subscriptions-end), with a worker stopped for 3.7 s. One tag got five refusals, and then 72 more states. They were certified and in order, so no answer was wrong.

**Cause.** The fix of [bug 3261](bug-3261-a-state-grew-old-between-threads.md) turns a late update into a refusal on the connection's thread, and a refusal ends a subscription. The main thread was not told, and kept the subscriber in one of the socket's 64 places.

| Option | Verdict |
|---|---|
| Drop a late update, and end nothing | The subscriber would lack that state until the next change or heartbeat, and not know it |
| Close the socket | It needs no state, but a starved gateway would pay for new handshakes |
| Only tell the main thread | The updates that are on their way would still follow the end |
| **Tell it, and drop that tag's updates until the client subscribes with it again** | Chosen |

**Test.** `a_late_update_ends_its_subscription_until_the_client_subscribes_again`.
