# Bug 80: a Rust subscription got nothing from sources that were 2 s away

**How it showed.** With 2 s added to all that four real nodes send, reads and calls were answered, but a Rust client's subscription fell silent for good,
whether it asked replicas or gateways. A gateway's feeds are such subscriptions.

**Cause.** A subscription waits at one source at a time, and an update from one that it has left is dropped. Its wait doubled at each move, but only three times,
which is up to 1.6 s for a client that has made few reads. So it always left just before the first update came.

**Fix.** The wait goes on doubling, up to the 5 s that bound every other wait.

**Test.** `a_subscription_gets_updates_from_replicas_that_are_two_seconds_away`, which got no update in 20 s. On the real nodes both subscriptions now go on.

**Cost.** After four silent sources in a row, a subscription waits 3.2 and then 5 s for each further one. A source that is over 5 s away still gave it nothing.

**Independent attack.** By reading only. The wait is still bounded, and nothing was found.

## Sources that are over 5 s away

**Cause.** Any bound on the wait is too short for some source, since an update from one that had been left was dropped.

**Fix** (rule `subscriptions.first-fresh`). Every source that was asked since the last good update can still win, as with a hedged read. Its update must be verified, fresh and not overtaken, or a liar could
take the subscription back for ever with old states. Doubling without a bound was rejected by reasoning: after a long pause of all nodes, each of four silent sources would have cost 25 s.

**Tests.** `a_subscription_settles_at_one_replica_though_all_are_further_away_than_its_longest_wait` got no update in 30 s from replicas 7 s away, and now gets at least 90 of 100 blocks.
`a_replica_that_has_lost_a_subscription_cannot_win_it_back_with_old_states` holds the other side, and passes before and after.

**Cost.** Each loser sends updates for one round trip, and each of those is answered with an `Unsubscribe`: about 280 in that test. A new link to such a source also needed [bug 2050](bug-2050-slow-handshakes.md)'s fix.
