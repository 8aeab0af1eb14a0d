# Bug 93: the limits on dials keep a TypeScript call from the good gateway (open)

**How it showed.** Two gateways of three lied in one way after another, a new pair every 12 s, while nodes failed. One call of about 300 had no verdict in 30 s and ended as
unknown, which is safe. Others took up to 21 s. Bad gateways should not be able to do that while a good one is listed.

**Cause.** Each of two rules of [the client policy](../docs/client-policy.md) can do it, as make-believe gateways showed.

- *C4, when the bad gateways change.* Getting past two liars takes the three free dials, and H5 keeps no connection that lost. If the good gateway then turns bad, the fourth dial waits up to 12 s and the
  fifth up to 24 s. A call dials only at its rounds, which are up to 12 s apart (H2), so it can spend all of its 30 s without a dial.
- *H4, even when they do not.* A gateway that has answered well, and then one more, reject the call. It dials nothing for 20 s. That dial goes to a replica (C6), and the good gateway's
  waits for C4. With replicas that could not be reached, seven calls of ten took 26 to 30 s, and three had no verdict.

The first case was probably C4, though its record shows no dials. That client had no trusted time, and marked states that were 0.2 s old as stale throughout. So it had heard from no second source (F6),
and a client that cannot judge a proof's age infers no stall from it. The call began about when its gateway started to swallow requests.

**Why it is open.** No fix was tried. These two rules are what lets gateways recover from [a storm](storms.md), the driver's buyers follow them too, and a change needs the storms measured again.

**What is left to try.** Exempt from both rules one dial, for each request, to a listed gateway that the request has not been to. Or keep the loser's connection while any source has lately lied.

**Test.** "expected to fail: a call reaches the good gateway of three, though liars have used up the client's dials", in `liars.test.ts`, is the case of C4. It fixes the jitter, and checks that the client dials no gateway
during the call, and that a new client is answered. The case of H4 has no test.
