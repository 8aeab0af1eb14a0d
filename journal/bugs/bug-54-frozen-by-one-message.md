# Bug 54: one message froze the TypeScript client for minutes

**How it showed.** A gateway answered a call with 19,000 forged outcomes, and Node.js froze for over two minutes. Witnesses that nobody had asked
for held it for 6 s each.

**Cause.** The client hashed every witness as it decoded it, and began a pairing for every proof at once. A request's timer waited for all of that.

**Fix.** Rules W1, W2 and T1 of the [client policy](../../docs/design/client-policy.md#hedging). Nothing is spent on a proof until a request wants it, and a proof
of outcomes finds its calls by a scan for their ids. The certificate comes first, one at a time for each request and source. Hashing gives way
every 30 ms, since a true certificate can come with a false witness, and stops once its requests have ended. Verifying puts off a hedge by 1.5 s at most. A connection that sends many more
responses than were asked for is closed. Updates are not counted, so a source can still keep a subscriber busy with true ones, one at a time.

The Rust client has had a budget for each link. The driver's buyers drop a source at its first false proof.

**Tests.** Those named "a call gets past a gateway that sends ...", in both `liars.test.ts`, and
`a_buyer_gets_past_a_gateway_that_forges_outcomes_calls_nonces_early_or_repeats_an_old_state`.

**Cost.** A device that needs over 1.5 s for a proof hedges. A false proof that no request waits for is no longer reported as a lie.

**Independent attack.** By reading, nothing was found. With five busy threads to a core, "... witnesses which nobody asked for" took 4.0 s of its 5, and with eight 4.9 s.
Most of that was the scan for ids, which now looks at one byte first. One run with eight then took 3.7 s. The scan now looks at two bytes with nothing else in its loop, and the same case took 1.2 s. The slowest of these tests took 2.3 s, of which 1.85 s are the client's own timers.
That one had also left the client hashing for 6 s after its call had ended; "and once that call has ended, the witness is hashed no further" shows that it now stops.
