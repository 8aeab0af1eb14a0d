# Bug 80: a Rust subscription got nothing from sources that were 2 s away

**How it showed.** With 2 s added to all that four real nodes send, reads and calls were answered, but a Rust client's subscription fell silent for good,
whether it asked replicas or gateways. A gateway's feeds are such subscriptions.

**Cause.** A subscription waits at one source at a time, and an update from one that it has left is dropped. Its wait doubled at each move, but only three times,
which is up to 1.6 s for a client that has made few reads. So it always left just before the first update came.

**Fix.** The wait goes on doubling, up to the 5 s that bound every other wait.

**Test.** `a_subscription_gets_updates_from_replicas_that_are_two_seconds_away`, which got no update in 20 s. On the real nodes both subscriptions now go on.

**Cost.** After four silent sources in a row, a subscription waits 3.2 and then 5 s for each further one. A source that is over 5 s away still gives it nothing.

**Independent attack.** By reading only. The wait is still bounded, and nothing was found.
