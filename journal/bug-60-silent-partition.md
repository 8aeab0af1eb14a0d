# Bug 60: a gateway stayed deaf long after a partition had healed

**How it showed.** A firewall dropped the packets between a gateway and its nodes for a minute. Afterwards a new client read at once, and the
gateway after 47 s.

**Cause.** Nothing closed a silent link, so TCP's back-off decided when it was next tried, which can be two minutes later.

**Fix.** A pool's sockets have the options that peers' links have: a probe after 2 s of quiet, and the end of the connection when data or a
probe has gone unacknowledged for 4 s. The link then dials afresh at least every 3.5 s. A shorter cut leaves a back-off of under 4 s at either end.

**Test.** `a_gateway_serves_again_within_seconds_of_the_end_of_a_silent_partition`.

**Changed test.** The gateway must serve within 5 s of a new client, where
the limit was 10 s from the end of the cut. The read before the cut is tried until it succeeds. The cut must stay at 60 s: with one of 30 s
the test passed without the fix.

**Cost.** A probe every 2 s on an idle link. A replica that does not read for 4 s while its buffers are full loses the connection.

**The other clients.** The TypeScript client and the driver's buyers cannot or do not set these options. They hedge an overdue request to a new
connection, as often as rule C4 of [the client policy](../docs/client-policy.md) allows, which is every 30 s, jittered, once a cut has lasted. After a cut of 60 s
from all gateways, 16 TypeScript clients read again after 0 to 27 s, and half of them within 6 s. That is unchanged: a browser cannot tell a cut from a gateway's
queue of handshakes, and the gaps are what lets gateways recover from a storm. The buyers were not measured.

**Independent attack.** Nothing was found in the Rust pool. What is left of the TypeScript client was not fixed, since more dials are what rule C4 is there to prevent. It
is worse than measured above if the replicas cannot be reached either, as every other dial then goes to one: against connections that stayed dead, one client
read again only after 117 s in all. Its test is "expected to fail: a client reads again within 5 s of the end of a silent partition".
