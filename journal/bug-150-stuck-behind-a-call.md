# Bug 150: a TypeScript call was stuck behind an earlier one whose wait had ended

**How it showed.** A tester of the clients made two calls to one cell during an outage. The first one's wait ended. When the subnet was back, the second got `NonceEarly` until its own wait ended, or for ever.

**Cause.** A call took up the earlier calls that nobody was sending only once, when it was made. One that was given up later was sent by nobody, and still held its nonce.

**Fix** (rule N3 of [the client policy](../docs/client-policy.md#nonces)). When the last wait for a call ends, a later call that needs it takes it over. And at each round, a call takes up the earlier ones in the store that nobody here is sending: those that
ended on a lasting rejection, or that another tab left. The Rust client already did so at each wake, and the driver's buyers never give a call up.

**Tests.** The two named "a call is not stuck behind an earlier one that is given up because ...", both seen to fail without the fix.

**Cost.** A call that was given up is sent for as long as a later one waits for it. If it gets its verdict then, it leaves the store and nobody is told, as was already so.
