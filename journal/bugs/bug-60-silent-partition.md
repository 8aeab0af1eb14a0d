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

## The TypeScript client and the driver's buyers

**Cause.** A page cannot set those options. These clients hedged an overdue request to a new connection only as often as rule C4 of [the client policy](../../docs/design/client-policy.md) allows, which is every 30 s once a cut has
lasted, and every other dial went to a replica. With three gateways, all of which had a dead connection, they dialled none of them again. After a cut of 60 s, 16 TypeScript clients read again after 0 to 27 s. One that could not reach
the replicas took 117 s in all.

**Fix** (rules C8 to C10). A client pings a connection that is silent. The ping is what keeps this from being a storm: a gateway that is alive but has no answer, as in a stall, answers it and is not dialled again. A cut that is too short
for the ping leaves TCP a back-off that is as short.

A connection that does not answer, or does not open, may be cut or only slow, and the client cannot tell which. To replace it every few seconds shuts out a slow gateway, and to keep it leaves the client deaf. The first fix kept one such
connection for 20 s and replaced the others, so a cut from the only good gateway lasted 20 s, and a liar that never opened could take the one place from a slow one. Now the client does both. The connection stays, and every 2 to 3 s a
*probe* asks the same gateway over a new one. Once a probe is answered, the gateway is dialled afresh and every waiting request goes there. Three more rules came from attacks on that:

- With more than three gateways, a dead connection makes room for another gateway. Its own is then still probed, for up to 10 s a time, since it has not had its say.
- A large call on a slow link holds up the ping behind it, but not a probe. So a connection that follows a probe is not probed.
- Liars that opened at once and then closed won every race against a slow gateway. After a failure, the losers of a race are now kept until a good answer comes.

A gateway may also have lost a call and recovered, so small calls are sent again with each ping. It drops a copy of a call that it has.

**Tests.** In `liars.test.ts`: "a client reads again within 5 s of the end of a silent partition" and "is answered within 5 s of the end of a cut from its good gateway, beside two that swallow", which were expected failures; the other
cases named for a cut; "lets its good gateway take 7 s to open, ..." and the two after it; and, as a guard, "gets a call through that takes 9 s to send, though probes pass it". For the buyers,
`a_buyer_is_answered_within_5_s_of_the_end_of_a_silent_partition` and the four after it. With real gateways and a firewall, before there were probes, 16 clients read again within 0.6 s of the end of a cut of 60 s, and within 1.5 s after one of 37 s.

**Cost.** A probe is a fourth socket to the gateways, which carries no request. A gateway that is paused, or whose handshakes wait for over 3 s, is dialled by each waiting client every 2.5 s, now even if it is the only such one. It skips
the handshakes of those who have left. The end of a cut costs two handshakes. A waiting client pings each silent gateway every 3 s, where it was 4. A call that takes over 5 s to send is begun twice.

**Limits.** There is one probe at a time, so gateways that are dead share them. Each other dead one adds up to 3.5 s to the 5, or 10.5 s if it has no connection. A second cut, before the new connection has given an answer, lasts up to 20 s.

**Independent attack.** It was made on the first fix, and found the two faults above: the cut beside two liars was answered after 20.4 s, and a good gateway whose handshakes take 6 s was reached after 24 to 27 s in four runs of six.

A second attack, on the probes, ran 4,350 clients in simulated time against 18 kinds of fault. Every request with one prompt good gateway was answered, every caller's signal ended its wait at once, no verdict was false, and no timer, dial or socket outlasted
the client. It found [bug 125](bug-125-more-connections-and-dials.md), and real sockets showed [bug 126](bug-126-sockets-that-lingered.md).
