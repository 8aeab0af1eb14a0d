# Bug 22: with a slow network or slow disks, and no fault, a subnet answered nothing

**How it showed.** With 1.2 s added to every message, thirteen connected nodes answered none of 240 calls, and paused for up to 53 s. With
syncs of 1 s they paused for 22 s.

**Cause.** The rank delay was capped at 500 ms and grew past that by 75 ms a round, all of which was forgotten at the next finalization.
Rule N4 refused every honest block as over 1 s old, and rule H5 every certificate as over 5 s old.

**Fix.** Rule T4 ([bug 20](bug-20-false-distances.md) has the design). The rank delay follows the lag of the quickest quorum, which is measured
and so cannot be forgotten. Heartbeats tell how long the sender's syncs take. A maker measures its own disk before it uses a later
turn, so disks that become slow all at once split no round.

The age that a block may have follows the lag of f + 1 peers. The age that a certificate may have grows only as far as a quorum lags
*and* certified rounds have really been slow. Claims alone cannot raise it, nor can a node's own distance from a quick subnet. A lag counts
for these only as far as it has lasted: the first version of this fix let a node that woke from a pause serve a state 9 s old, because
the heartbeats that had queued up showed long round trips.

| Thirteen nodes, 240 calls in 120 s | Longest pause before | Now | Answered before | Now |
|---|---|---|---|---|
| every message takes 1.2 s | 53 s | 7 s | 0 | 220 |
| every sync takes 1.5 s | 47 s | 3.3 s | 116 | 226 |
| four are down, and the messages of one take 3 s | 53 s | 12 s | 11 | 223 |
| four are down, and the syncs of one take 3 s | | 18 s | | 219 |

**Tests.** In the simulator: `admitted::*_connected_nodes_*`, `outside::a_subnet_whose_*`, `a_subnet_with_slow_disks_keeps_the_timers_that_work`,
and `staleness::` for what must not raise the limit. The simulator's `--uneven` seeds have subnets of 2 to 14 nodes at changing distances and with changing disks, and demand progress
throughout while the other f lie (in any way but floods) or are down.

On thirteen real processes with 1.2 s on every message, all 450 calls were answered, after 11 s at the median; before, none of the 425 in that span was. The
checker of an on-sale now counts a delayed node as connected, and allows 20 times the delay more.

**Cost.** On a subnet whose certificates are all over 4.5 s old when they come, a replica serves states that are over 5 s old; `tess_stale_after_microseconds` shows its limit. That is unavoidable if it is to serve at all: with syncs of 2 s, no
certificate is ever under 5 s old ([bug 94](bug-94-old-states-on-slow-subnets.md)). Liars that the quorum
needs can make a subnet slow in this sense, by really being slow. A round whose first maker is late costs one more sync on a node or two.

**Limits.** Lags are cut to ten minutes and syncs to 65 s. Other time limits, such as the 20 s for which a batch waits, do not follow the lag.

**Independent attack.** By reading: while a quorum of honest nodes is heard, liars alone raise neither the age of a block nor the limit of H5, since an honest
node's lag caps each. With one honest node away they can raise the limit of H5, by making rounds slow, and with one that is slow, the age of a block. Both are admitted above or in bug 23.
