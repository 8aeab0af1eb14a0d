# Bug 123: after an outage, each silent replica held a gateway's call for 5 s

**How it showed.** In [the outside check](../promise-check.md), a gateway said nothing for 11.7 s of a call that had run, until it was killed. The subnet was working for 5.5 s of that, and the gateway answered most other calls. Two replicas
of seven were swallowing calls. When the call came, one of those and at least one honest replica were still saying `Unavailable` after a partition. The record does not show a gateway's own requests, so this cause is inferred. The
model shows the same wait.

**Cause.** A call's patience doubles with each copy after the first f + 1, up to 5 s, and from then on it goes to one more replica at a time. That rests on an honest replica having it by then. But copies that were refused with `Unavailable`,
or lost with their link, counted too, and an outage makes many. Honest replicas turn the call away while liars keep it, so it tends to be with a liar when the subnet comes back. Each of f liars could then hold it for 5 s, or for 12 s
if it waited for its last verdict. Sending it again on the same socket has no effect. The Rust client shares this code.

**Fix.** The dispatcher remembers which replicas have been sent the call and have not since said `Unavailable` or lost their link. While copies have been lost, those are f or fewer, and there is another to ask, the call has its first patience,
and its next hedge goes to enough replicas to make f + 1. `Overloaded` still counts as a copy, so an overloaded subnet is asked no more often.

**Tests.** `after_an_outage_a_call_gets_past_four_silent_replicas_within_3_s` and `after_an_outage_a_last_verdict_gets_past_four_silent_replicas_within_5_s`, each over 78 lengths of outage.

**Cost.** A call that has lost a copy, and is then slow, goes to up to f more replicas at once, within the budget for wide hedges.

**Independent attack.** The model counted the copies of 20 calls, accepted or not, in stalls of 50 s. Up to four replicas were paused, five dead, or two lost their links twice a second, and the rest said `Unavailable` after up to 3 s. After 20 s no mix drew more than 8 copies
of a call in 10 s, against 7 when all refuse at once. Nothing was found.
