# Bug 93: the limits on dials kept a call from the good gateway

**How it showed.** Two gateways of three lied in one way after another, a new pair every 12 s, while nodes failed. One TypeScript call of about 300 had no verdict in 30 s and ended as
unknown, which is safe. Others took up to 21 s. Bad gateways should not be able to do that while a good one is listed.

**Cause.** Each of two rules of [the client policy](../../docs/design/client-policy.md) could do it, to the driver's buyers too. Both are there to let gateways recover from [a storm](../storms.md).

- *C4, when the bad gateways change.* Getting past two liars takes the three free dials, and H5 keeps no connection that lost. If the good gateway then turned bad, the fourth dial waited up to 12 s and the
  fifth up to 24 s. A call dialled only at its rounds, which are up to 12 s apart (H2), so it could spend all of its 30 s without a dial.
- *H4, even when they do not.* A gateway that had answered well, and then one more, rejected the call. It dialled nothing for 20 s. That dial went to a replica (C6), and the good gateway's
  waited for C4.

**Fix** (rule C9). A request that is still unanswered after its first hedge looks twice a second for a gateway that it has not been to. It may dial one every 2.5 s, whatever C4 says. H4
holds it back only once three gateways are connected and alive. So it reaches the good one of three within about 7 s. Once it has been to all, and three connections are alive, it is back under C4.
Replicas are still dialled only under C4 and C6, and no longer take a gateway's place among the three connections. From its third round a request is repeated wherever it waits, and not only at the primary,
since a gateway that swallowed it may have recovered.

**With many gateways.** Three liars that reject a call look just like a stall, so they hold it for 20 s, and each further one then held it for 2.5 s. Beside six or more, the default wait of 30 s ended first. Two rules end that.

- After 20 s a request goes on to the next gateway as soon as the last has turned it away. It still makes one dial at a time and one to each gateway, so gateways that are short of time slow it down to the old pace.
- A gateway that says nothing must be given its time, and three connections cannot do that for any number in 30 s. So the default wait grows by 3.5 s for each listed gateway beyond three (rule E3). It begins anew after the nonce is read
  and after `Accepted`, because a liar can give either at the last moment. A hedge no longer cuts a gateway's turn short.

The Rust client has a link to every gateway, but its waits doubled, so 17 silent ones outlasted its timeout too. It now shares what is left of the timeout between the gateways that it has yet to ask.

**Tests.** In `liars.test.ts`, "a call reaches the good gateway of three, though liars have used up the client's dials" is the case of C4, and "reaches the last of 3 gateways, though one that has served it
and all the others reject its call" that of H4. For the buyers it is `a_buyer_always_reaches_the_good_gateway_of_three_within_10_s`. "dials no more while all its gateways are alive and have its call" and
`a_buyer_whose_gateways_are_alive_but_have_no_answer_dials_each_of_them_once` hold the other side. For many gateways: "reaches the last of 18 gateways in 30 s, though the others report a stall" and the three after it,
`a_buyer_reaches_the_good_gateway_of_18_in_30_s_though_the_others_reject_its_call` and `a_call_reaches_the_good_gateway_of_13_before_its_timeout`.

A script also made 300 clients call and then read past 3 to 18 gateways. One was good, and the others drew from 16 faults: silence, rejections, forgeries, old states, a bare or late `Accepted`, and connections that close, never open or answer
only probes. The good one took up to 0.9 s to open and 1.2 s to answer. All 300 were answered within the default wait. An earlier run had one failure, probably because a hedge had cut a turn short.

**Changed tests.** The first test above and the one of 18 gateways were expected failures, and now demand the reply. The first no longer counts dials. The other gives its 30 s as a signal, since the default wait has grown.

**Cost.** After 20 s of a stall, or while its last verdict is slow, a request visits every listed gateway once. With 20 gateways that is about 20 dials where it was 5, and in a stall they now come within a few seconds. No drill has a stall that
long. A client can have six connections and a probe, not three. With 18 gateways the default wait is 82 s, and a call can have it three times.

**What is left.** With three or more bad gateways, a good one has only its turn of 2 to 3.5 s. If it needs longer to answer, or is itself in trouble just then, the client comes back to it only under C4, which takes up to a minute for each
gateway. The replicas are asked meanwhile, but not for 2 minutes if two gateways report a stall. So the default wait can end as unknown, and the call must be sent again. One that is slow only to open is found by probes ([bug 60](bug-60-silent-partition.md)),
which liars that never open can delay as much. In the script, 15 clients of 300 ran out of time when half of the good gateways took 3 or 6 s to open, none of them with three gateways. The expected failure is "is answered by the one good
gateway of 8, which takes 8 s over every call".

No rule can end this for every slowness. A client cannot tell a slow gateway from one that swallows, so with three connections it needs a third of n times that slowness to find one among n. Longer turns would move the limit, and slow
every client that meets swallowers by as much. They were not built.

**Independent attack.** It was made before the rules for many gateways, and found the need for them. With three gateways, 36 clients made 2,739 calls, reads and watches at once while the good gateway changed, and the other two drew one of
nine faults each time. All were answered, the slowest in 6.1 s. Real gateways and replicas answered 200 pings in 11 ms.

A second attack found that every new request in a stall hurried through all the gateways again, which is fixed, and that these rules break the promise of three connections ([bug 125](bug-125-more-connections-and-dials.md)). The argument that no rule serves every slowness
holds for a wait of fixed length. The expected failure was not reliable ([changed-tests.md](../changed-tests.md)).

**Ended** in version 17 by [one way to dial](../one-way-to-dial.md), for a good gateway that needs up to 10 s, which is its turn. The expected failure now demands the answer. A slower one can still lose, for the reason above.
