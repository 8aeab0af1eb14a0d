# Bug 59: a TypeScript call with a timeout could wait for ever

**How it showed.** On Node.js 20, `{ signal: AbortSignal.timeout(1000) }` never fired once memory had been collected. A call also ignored its signal while an
earlier call to the same cell waited for its nonce.

**Cause.** `AbortSignal.any` holds its sources only weakly. The wait for the earlier call did not listen to the signal.

**Fix.** The client's signal holds the caller's, and the wait for a turn ends with the signal. Later calls still get their nonces in order. In the Rust client every
job has its deadline in the dispatcher, and the driver's buyers never stop waiting.

**Tests.** The two named "a wait ends when its signal fires, ...".

**Cost.** None.

**Independent attack.** By reading, and by running its tests on a busy machine. Nothing was found beyond what this page admits.
Later, in simulated time, three in ten of some 10,000 calls and reads had a signal of up to 30 s, beside bad gateways and other calls that waited for a nonce. None outlasted it.
