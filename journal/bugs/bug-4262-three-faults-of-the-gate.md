# Bug 4262: `--accept` kept a retired owner, a dead peer blocked the mending, and a slow subnet passed for restored

**Fixed.** Found by the tester of [the comparison](../comparing-a-restored-subnet.md), on real processes. No release had them.

| Bug | What happened | The cause | The fix, and its test |
|---|---|---|---|
| 4262 | With `--accept` on its first run, `realign` printed nothing, and a retired key deleted a cell | An accepted tenant was left out of the learning too | Owners and lists are always learnt, and each accepted difference is printed. `a_retired_key_manages_nothing_and_the_present_owner_gets_the_tenant_back` |
| 4263 | After `give-up`, the `tess family` that `realign` printed failed on the dead peer, and so did `tess admit` | Only `realign` read the order's row | Those commands leave such a subnet out while it is silent. `the_governors_can_give_up_on_a_peer_that_is_gone` |
| 4264 | A sound subnet with rounds of 2 s failed deploys as "restored" after a pause | A call waited 10 s, which was five blocks, and five different makers had to vouch in them | The timer is gone. A call fails once over f makers have doubted. `a_managing_call_waits_out_the_suspicion_that_a_new_disk_raises` |
| 4265 | Where the owners could not be learnt, a retired key handed the closed tenant to a thief, and the true handover was then refused for good | Any handover was taken, since the true one had to be | The closed row names the peers' owners, and only a handover to those is taken. A thief can still use up orders' numbers, which only delays. `a_tenant_whose_owners_differ_takes_its_lost_orders…` |

**The cost.** `tess family` and an admission ask each subnet one more question, and wait 3 s longer for one that is down.
