# A client with no crowd to learn from

**Partly replaced:** dialling is now [one way to dial](one-way-to-dial.md), and comparing sources for the time is now [asking the subnet](time-requests-in-pages.md).

The Rust client learns which replicas are bad from thousands of users. A buyer's browser has a handful of requests. With
four of 13 replicas swallowing calls, every new buyer who picked one of them waited over 1.2 s for a hold, against a target of
1 s. One replica that replayed old proofs kept a quarter of returning visitors in the past. [The policy](../docs/design/client-policy.md)
is the answer to both. This page says where its timers come from. Its rules for dialling were
[replaced](storms.md) once they had collapsed gateways, and those for old proofs [were made stricter](truthful-clients.md).

## The timers follow from the target

With a round trip of 30 ms, a connection takes 90 ms (TCP, TLS and WebSocket), a read through a gateway 60 ms, and a hold
about 290 ms. The worst case is a buyer's first event, on a gateway that opens the connection and then says nothing.

| | Connect | Silence | Connect again | Answer | Sum | Target |
|---|---|---|---|---|---|---|
| look | 90 | 160 | 90 | 60 | 400 | 500 |
| hold | 90 | 350 | 90 | 290 | 820 | 1,000 |
| buy, swallowed after `Accepted` | 90 | 290 + 1,000 | 90 | 60 | 1,530 | 2,000 |

What is left over pays for verifying, and for lying replicas behind the good gateway. Shorter limits would hedge healthy
requests, and each hedge costs the gateways two handshakes.

A hedge goes to two more gateways, not one. If 3 of 16 are bad, 2.5% of buyers draw two bad ones in a row, which spoils
a 99th percentile. Only 0.2% draw three. This is arithmetic; the other widths were not run.

## The device's date is not used

The first design accepted a proof whose time was within 2 s of the device's clock, and asked a second source now and then.
But a clock that is 10 s slow makes a replay of 10 s ago look fresh, until that second source is asked. Asking it before
the first read would double or triple every buyer's handshakes. A page already gets the network's keys from the shop, so it
can take the time from there too, at no cost, and count on from it with a monotonic clock. A client with nobody to ask
compares three sources instead.

## What the drill showed

[`drill browsers`](../testing/drills/README.md#browsers) plays 200 of the shipped clients beside lying nodes and gateways. On the quiet Xeon it missed
once (release 1,036 ms, buy 2,179) and met every limit once (hold 776 ms, buy 1,015), with the same gateways and policy. A window holds about 30
releases, so their 99th percentile is the slowest one.

In the second run, each hold, release and top-up that took over 650 ms had been hedged once for silence, and the slowest took 847 ms. A first look that met
a replaying gateway took at most 344 ms. Both fit the table above, with a hold of 210 ms in place of 290.

The table leaves out one thing. The gateways that a buyer hedges to have faulty sources of their own, and wait out a timer of their own before
they move on. They all chose a source by the same hash of the buyer's key, so if one picked the swallower, all did, and a second copy bought
nothing. We think that this caused the miss, but that run kept no events, so we cannot show it. The drill now keeps them, and each gateway salts
the hash. The drill has not been run on a quiet machine since.

A hedge also costs the client two handshakes. On a machine with a load average of 144, where nodes answered in tens of seconds, nearly every
request was hedged. The Node.js processes, each with 19 clients on one thread, were then busy 98% of the time against 13% in a quiet run, and 230 of
6,000 events got no answer in 30 s. The Chromium pages, with one client each, got all their answers. The policy backs off a request's later rounds, but
not the first hedge of each new request. A client that has just seen its hedges gain nothing should probably wait longer; that is not built.
