# A client with no crowd to learn from

The Rust client learns which replicas are bad from thousands of users. A buyer's browser has a handful of requests. With
four of 13 replicas swallowing calls, every new buyer who picked one of them waited over 1.2 s for a hold, against a target of
1 s. One replica that replayed old proofs kept a quarter of returning visitors in the past. [The policy](../docs/client-policy.md)
is the answer to both. This page says where its numbers come from.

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
