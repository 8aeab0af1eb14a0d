# Bug 150: a TypeScript call was stuck behind an earlier one whose wait had ended

**How it showed.** A tester of the clients made two calls to one cell during an outage. The first one's wait ended. When the subnet was back, the second got `NonceEarly` until its own wait ended, or for ever.

**Cause.** A call took up the earlier calls that nobody was sending only once, when it was made. One that was given up later was sent by nobody, and still held its nonce.

**Fix** (rule N3 of [the client policy](../../docs/design/client-policy.md#nonces)). When the last wait for a call ends, a later call that needs it takes it over. And at each round, a call takes up the earlier ones in the store that nobody here is sending: those that
ended on a lasting rejection, or that another tab left. The Rust client already did so at each wake, and the driver's buyers never give a call up.

**Tests.** The two named "a call is not stuck behind an earlier one that is given up because ...", both seen to fail without the fix.

**Cost.** A call that was given up is sent for as long as a later one waits for it. If it gets its verdict then, with no `Accepted` before, it leaves the store and nobody is told, as was already so.

**Independent attack.** Two runs made about 21,000 calls with short and endless waits, shared stores, new clients and outages. No caller was left stuck, and the two-minute runs left the stores empty after `resume`. Of the numbered calls (nine in ten), each signed one ran exactly once, no unsigned one ran, and the replies were in order.

**An accepted call that was taken over.** That tester also read that such a call left the store with nobody told, though the client's README says that a call which has started stays until `resend` or `resume`. It did. A later call needs only that the
earlier one starts, so it now stops sending it at its `Accepted`. "a call that a later one took over stays in the store once it is accepted" was seen to fail without that. The cost is that it stays until the application asks.
One whose last verdict comes with no `Accepted` before it still leaves the store, and the README now says so.

## A verdict that nobody was told

**Cause.** A last verdict ended a call whether or not a caller was there to hear it. So `resume()` knew nothing of a call that had run with a later one.

**Fix** (rule `end.untold`). Such a call stays in the store, and is not sent ahead of further calls. `resume` or `resend` asks the subnet for its verdict, also after a reload.

Keeping the outcome itself would outlast the subnet's 90 s. It was rejected, since `resend` could then give a verdict that a restore has lost, as the bridge did in [bug 837](bug-837-a-bridge-answered-from-a-lost-chain.md).
After the 90 s the call ends as unknown, with `NonceUsed`, like any other whose user was away.

**Tests.** The two named "the verdict of a call that ran with a later one is told by resume ...", seen to fail without the fix, and "a program that never resumes keeps only the last 128 of such calls".

**Cost.** Up to 128 more calls in the store for each client. A later visit that does not resume sends them once more. After a restore, such a call takes its lost nonce again, as any stored call does.
