# Bug 147: the TypeScript client gave up and forgot a call that it knew to be accepted

**How it showed.** A tester of the clients took the quorum from the subnet that a call was waiting for. After 93 s the call ended with `NoOutcome`, though its signal never fired, and was deleted from the store, so nobody heard
its verdict. The storefront said of a gift under way that its receipt had expired.

**Cause.** Honest replicas say `NonceUsed` once the `Accepted` is pruned. The client ended a call on lasting rejections whether or not it had been accepted, and did not store that it had.

**Fix** (rules E1 and E2 of [the client policy](../../docs/design/client-policy.md#what-a-call-ends-with)). `Accepted` is stored with the call, and no rejection ends it then. That alone would keep for ever a call whose verdict
expired while its user was away, since no replica can tell the two cases apart. The cell's state can, so a wait takes the option `isUnderWay`, by which the application decides. The storefront looks at the wallet's purchases and gifts
under way. While there is one, the call stays in the store, even if the page never saw its `Accepted`. If there is none, the page says that no receipt can be found, and listens for an accepted call's verdict for two more minutes.

The Rust client already waited, and the driver's buyers never give a call up.

**Tests.** The four named "an accepted call gets its verdict though all say ...", "an accepted call is forgotten once its application has found that it is over", and the two named "a gift that is under way waits for its verdict across a reload ...".
All were seen to fail without the fix.

**Cost.** An application without `isUnderWay` keeps an accepted call whose verdict has expired, and each `resume()` waits for it until its limit. An accepted call is no longer sent again ahead of later ones, so only `resend` or `resume` takes it out of the store.

**Independent attack.** A gift whose browser was killed, and whose receiver's subnet was away for two minutes, stayed waiting on the next visit and then got its verdict. In the runs for [bug 150](bug-150-stuck-behind-a-call.md), no call ended before its signal.
