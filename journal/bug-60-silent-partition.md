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

**Cause.** A page cannot set those options. These clients hedged an overdue request to a new connection only as often as rule C4 of [the client policy](../docs/client-policy.md) allows, which is every 30 s once a cut has
lasted, and every other dial went to a replica. With three gateways, all of which had a dead connection, they dialled none of them again. After a cut of 60 s, 16 TypeScript clients read again after 0 to 27 s. One that could not reach
the replicas took 117 s in all.

**Fix** (rules C8 and C9). A client pings a connection that is silent, and replaces one that does not answer or does not open, every 2 to 3 s. So a dial is made within 3.5 s of the end of a cut, and every
waiting request goes to the connection that opens. The ping is what keeps this from being a storm: a gateway that is alive but has no answer, as in a stall, answers it and is not dialled again. The connection that has been
silent for longest is spared for 20 s, so that a slow link or a long queue of handshakes still gets its turn. A cut that is too short for the ping leaves TCP a back-off that is as short.

**Tests.** "a client reads again within 5 s of the end of a silent partition", which was an expected failure, and four cases of "has all its requests answered within 5 s of the end of a cut ...", in `liars.test.ts`. For the
buyers it is `a_buyer_is_answered_within_5_s_of_the_end_of_a_silent_partition`. The make-believe gateways now answer pings. With real gateways and a firewall, 16 clients read again within
0.6 s of the end of a cut of 60 s, and within 1.5 s after one of 37 s.

**Cost.** A gateway that is paused, or whose handshakes wait for over 3 s, is dialled by each waiting client every 2.5 s. It skips the handshakes of those who have left. A waiting client pings each silent gateway every 4 s.

**What is left.** If two gateways of three lie and stay alive while the third's connection dies, that one is replaced only after 20 s. The expected failure is "is answered within 5 s of the end of a cut from its good gateway, beside two
that swallow". Untried: a second connection to the same gateway beside the spared one. Both clients now keep at most one to each.

**Independent attack.** That case was answered after 20.4 s, where before the fix it had no answer in 70 s. Slow gateways and slow handshakes, of up to 10 s, were otherwise answered at most 3.5 s later than before. But only one connection is spared,
and a liar that never opens can be that one. A good gateway whose handshakes take 6 s was then reached after 24 to 27 s in four runs of six; before the fix, three of six took over 20 s, and two of those over 45. By reasoning, two liars who take
turns can prolong that. A handshake of 25 s never ends now, but a real gateway gives up on one before that.
