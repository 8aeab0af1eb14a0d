# Bug 63: four liars taught a gateway to wait for them

**How it showed.** Four replicas slowed down gradually, and were never hedged. The p99 was 3.5 s, against 0.27 s with all 13 in use.

**Cause.** The timeout follows the median wait, because liars choose at most a third of the waits. But a gateway uses five replicas, so four liars chose 80%.

**Fix.** One of f + 1 replicas is honest, and liars cannot slow that one down. So no wait counts for more than twice the mean of the quickest replica that has answered
lately, or 250 ms if that is more. A pool that uses fewer replicas goes to f + 1 for 2 s whenever its median has grown by half. A pool that uses gateways asks one at a
time, so one can still teach it for the 10 s until the next takes over. The TypeScript client and the driver's buyers lengthen a limit only on the evidence of two
sources (rule T3).

**Tests.** `four_replicas_cannot_teach_a_gateway_to_wait_for_them` and `liars_cannot_teach_long_waits_to_a_pool_that_uses_one_replica`.

**Cost.** An honest replica that takes over 250 ms, and over twice as long as another, is hedged and used less. A subnet that slows down gets frames at more replicas for 2 s.

**Independent attack.** By reading, and by running its tests on a busy machine. Nothing was found beyond what this page admits.
