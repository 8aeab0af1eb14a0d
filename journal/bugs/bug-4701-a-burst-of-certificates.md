# Bug 4701: liars who held their shares back could pass for the slowest needed nodes

**Who found it.** A developer, when the fix of [bug 700](../checking-a-replay.md#ruling-the-liar-out) moved some shares by one trip.

**How it showed.** `liars_who_claim_to_be_slow_turn_no_call_away` refused 25 to 87 of 10,000 calls, in two seeds of four.

**Cause.** Rule `flow.speed` took a node for absent once four certificates had come since its last share. Liars can make those come at once, between two shares of an honest node that is far away.
The ninth quickest node was then a liar, whose claimed speed closed the window.

**Fix.** A node is absent only if it has also been silent for 200 ms, which is four of the quickest rounds.

**Test.** `nor_do_they_by_completing_many_certificates_at_once`. With the fix that story refused no call in ten seeds.

**Cost.** None at the usual pace, where four certificates take that long.
