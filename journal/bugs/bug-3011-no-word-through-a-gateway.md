# Bug 3011: a governor's word did not pass a gateway

**How it showed.** A tester followed "Adding a subnet" through a gateway, and started the new nodes after `submit` had ended. `tess begin --subnet 2` then timed out, so the subnet was listed for good and never began.

**Cause.** After three probes without a new height, a gateway takes a subnet for stalled and refuses every request. Founders that wait for [the word](bug-734-permits-put-back.md) make no height, so neither their statuses nor the word could pass.
The one test of this path started its node at once, and passed only if that took under 3 s.

| Option | Verdict |
|---|---|
| Tell governors to reach the nodes | The order is irreversible, and a governor behind a gateway can give it |
| No subnet counts as stalled before its first height | A gateway that starts during an outage would gather every client's requests |
| **Until a subnet's first height, pass statuses and the word** | Chosen. Both still use the address's budget |

**Test.** `a_governor_who_reaches_only_a_gateway_begins_an_added_subnet_that_starts_late`.
