# Bug 25: a call without a quorum vanished, and a gateway's subscriptions fell silent

**How it showed.** In an outage of over 20 s a replica threw away the batch of a call that it had taken. The socket stayed open, and the call
never ran and never got an error. Other calls did run, after their replica or gateway had stopped waiting, and nobody was told. The shipped
clients send again by themselves, which hid it.

**Cause.** Several waits had an ending that sent nothing.

**Fix.** Every wait ends with an answer, a rejection or the end of the socket. `Unavailable` says that the call may have run or may yet run.

| Where | The wait | Now |
|---|---|---|
| replica | a call has no last verdict after 60 s | `Unavailable` |
| replica | its outcome has no certificate after 60 s, or is pruned first | `Unavailable` |
| replica | the node adopts a snapshot while an outcome waits for its certificate | proved from the snapshot, or else `Unavailable` |
| gateway | a call has no last verdict after 60 s | `Unavailable` |
| gateway | a feed's state is 5 s old, at two looks a second apart | its subscriptions end with `Unavailable` |
| gateway | no replica answers a request for the status | the socket is closed, since a status cannot be refused |

An early call that routing drops is rejected at once. A replica that drops its own batch says nothing then, so that client hears after 60 to 65 s.

**Tests.** On 13 processes: `a_call_is_delayed_or_rejected_in_an_outage_of_25_s`, `a_call_to_a_gateway_is_delayed_or_rejected_in_an_outage_of_65_s`,
`an_early_call_that_is_dropped_is_rejected` and `a_gateway_ends_its_subscriptions_when_their_subnet_loses_its_quorum`. In `pending_requests.rs`:
`an_outcome_that_is_not_certified_in_time_or_leaves_the_state_first_ends_its_wait_with_a_rejection` and
`an_outcome_that_waits_for_its_certificate_is_proved_from_a_snapshot`. `a_wait_expires` now demands the rejection too. The status has no test.

**Cost.** A client may hear `Unavailable` after `Accepted`, if the last verdict takes over a minute. A replica keeps 32 bytes more for each outcome
until it is certified. If a subnet's heights are over 6 s apart, subscriptions at gateways end between them.

**Independent attack.** With 1.2 s added to every message of four real nodes, three gateways answered all of 87 reads and kept their subscriptions, and both clients were served. With 2 s, heights
are 4 s apart: a gateway then takes the subnet for stalled part of the time, refused 17 and 8 of about 85 reads with `Unavailable`, and ended a subscription once or twice in 45 s. Every wait had its word,
and the shipped clients got through by asking again. These runs found [bug 80](bug-80-distant-subscriptions.md) and [bug 81](bug-81-overloaded-when-slow.md).
