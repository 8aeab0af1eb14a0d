# Bug 93: the limits on dials kept a call from the good gateway

**How it showed.** Two gateways of three lied in one way after another, a new pair every 12 s, while nodes failed. One TypeScript call of about 300 had no verdict in 30 s and ended as
unknown, which is safe. Others took up to 21 s. Bad gateways should not be able to do that while a good one is listed.

**Cause.** Each of two rules of [the client policy](../docs/client-policy.md) could do it, to the driver's buyers too. Both are there to let gateways recover from [a storm](storms.md).

- *C4, when the bad gateways change.* Getting past two liars takes the three free dials, and H5 keeps no connection that lost. If the good gateway then turned bad, the fourth dial waited up to 12 s and the
  fifth up to 24 s. A call dialled only at its rounds, which are up to 12 s apart (H2), so it could spend all of its 30 s without a dial.
- *H4, even when they do not.* A gateway that had answered well, and then one more, rejected the call. It dialled nothing for 20 s. That dial went to a replica (C6), and the good gateway's
  waited for C4.

**Fix** (rule C9). A request that is still unanswered after its first hedge looks twice a second for a gateway that it has not been to. It may dial one every 2.5 s, whatever C4 says. H4
holds it back only once three gateways are connected and alive. So it reaches the good one of three within about 7 s. Once it has been to all, and three connections are alive, it is back under C4.
Replicas are still dialled only under C4 and C6, and no longer take a gateway's place among the three connections. From its third round a request is repeated wherever it waits, and not only at the primary,
since a gateway that swallowed it may have recovered. The Rust client keeps a link to every gateway that it uses, and has no such limits.

**Tests.** In `liars.test.ts`, "a call reaches the good gateway of three, though liars have used up the client's dials" is the case of C4, and "reaches the last of 3 gateways, though one that has served it
and all the others reject its call" that of H4. For the buyers it is `a_buyer_always_reaches_the_good_gateway_of_three_within_10_s`. "dials no more while all its gateways are alive and have its call" and
`a_buyer_whose_gateways_are_alive_but_have_no_answer_dials_each_of_them_once` hold the other side.

**Changed test.** The first was an expected failure. It now demands the reply, and no longer counts dials.

**Cost.** After 20 s of a stall, or while its last verdict is slow, a request visits every listed gateway once, which is a handshake every 2.5 s where it was one every 8 to 30 s. A client can have six connections, not three.

**What is left.** Three bad gateways that reject a call look just like a stall, so with more listed they can still hold it for 20 s, and each further one for 2.5 s. It then reaches the good one, or a replica. Beside six or more, a wait of
the default 30 s can end first, and the call must be sent again. A shorter hold would have every waiting buyer dial in every short stall, which "gateways that report a stalled subnet are waited for" forbids.
The expected failure is "reaches the last of 18 gateways in 30 s, though the others report a stall".

**Independent attack.** The argument holds for a client that hears only from gateways: it cannot tell liars from a stall, so to be sure of the good one of n within 30 s it must dial all n in every stall of that length. It is a trade against storms and
not an impossibility. Untried: asking a replica at 20 s even in a stall, which C6 now puts off for 2 minutes. Dials were counted for one client of 20 make-believe gateways, before and after C9. In a stall of 70 s they went from 5 or 6 to 20 or 21,
and for a call whose last verdict took 45 s from 4 to 19. With handshakes that wait 10 s they went from 4 to 6, and with three gateways in a stall they stayed at 3. So a stall of over 20 s now costs the gateways about four times the handshakes, and
no drill has one that long. Real gateways and replicas answered 200 pings in 11 ms.
With three gateways, 36 clients made 2,739 calls, reads and watches at once while the good gateway changed, and the other two drew one of nine faults each time. All were answered, the slowest in 6.1 s.
