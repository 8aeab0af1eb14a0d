# Bug 40: one tenant starved all traffic into a subnet

**How it showed.** A tenant with the default quotas sent 128,000 bytes a block to one subnet from each of the others, which was within its part of each stream. Among
8 subnets of 4, or 3 of 13, the streams grew without end. After 14 s, none of another tenant's calls across them was answered within 5 s.

**Cause.** Rule G7 priced a tenant's bytes in each stream and each block of the *source*. But a destination takes 512 KiB a block from all streams together, and a stream is
one queue. No price can match a rate that the sender does not know.

**Fix.** Flow control for each tenant, at the sender (rule S7 of docs/routing.md). A tenant may have only a window of unacknowledged bytes in a stream. The rest wait in the state,
in a lane of its own, so a tenant that sends too much delays only itself. Its windows towards one subnet add up to the same amount however many subnets there are. Messages to
other tenants have a second, smaller lane, because a stranger can cause them by calling. So do the answers that routing gives for tenants that it does not know.

| Considered | Why not |
|---|---|
| `Busy` past the window | an answer cannot be refused, and a later step must not be ([bug 3](bug-03-chains-cut-short.md)) |
| A stream for each tenant | every proof, request and acknowledgement would change, and the destination would have to share its room between tenants that it has not admitted |

**Tests.** In the simulator, `neighbours::nor_does_one_that_fills_its_part_of_seven_streams` and `nor_of_two_streams_between_subnets_of_13`: the other tenant's slowest call now takes
640 ms, against 380 ms without the flood. In execution, `streams::what_a_tenant_sends_beyond_its_window_waits_in_order_and_holds_up_no_other_tenant` and
`answers_that_a_stranger_asks_for_do_not_hold_up_a_tenants_own_messages`.

**Cost.** A tenant moves one window for each round trip of an acknowledgement, even when it is alone. Among 8 subnets that is 146 KiB in a stream for a default tenant, and 585 KiB for Gatehouse, which
also paces how a backlog drains after an outage. A message that waits is written once more, and pays for that. Each stream that is in use writes two more small rows in a block. The format of streams is unchanged, and slices
from before count against no window. `tess_stream_backlog_slices` includes what waits in lanes, so its alert fires as before.

**What is left.** Windows add up, so each further tenant that floods adds about two blocks to the others' wait. A stranger who calls a tenant for large replies can delay that tenant's messages to third tenants on the
stranger's subnet, though not those between its own cells.

**Independent attack.** `queues::no_queue_loses_repeats_or_reorders_anything` sends calls and answers through lanes, other tenants' queues and held queues at once, while quotas change, tenants are suspended and
one is admitted late. A twin reloads everything from the state before each block. In 100 seeds there was no fork, loss, repeat or change of order, and no row was left over. An `UnknownCell` that routing gave before
a tenant was admitted can be overtaken by that tenant's first messages, but no cell sent it (read, not run).
