# Bug 4076: past 64 watches, a client's watches lagged without a word

**Found by** a tester. With 140 watches some went stale on a healthy network, and with 800 some had no state and no error after 30 s.

**Cause.** A gateway takes 64 subscriptions on a connection, and the client moved each refused one back to the same gateway.

**Fix.** The client refuses a 65th watch with an error that says what to do.

**Test.** "a watch beyond what a gateway takes is refused, until another has ended", in `queries.test.ts`.

**Cost.** A program with a few more watches, which only lagged, now gets an error.

**Not chosen.** Spreading watches over three gateways would carry 192, but only until one failed. Polling for the excess would be hundreds of reads a second.
