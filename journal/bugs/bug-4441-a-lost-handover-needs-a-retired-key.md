# Bug 4441: only a retired key can give a restored subnet the governors' handover

**Found** by reading, while [the gate](../comparing-a-restored-subnet.md) was designed.

**What happens.** A manager takes calls only from keys that it knows. If the backup is older than a handover of the governors, and none of the keys from before it is left, nobody can submit that handover. That has always cost the governors their say on that subnet. With the gate, its tenants cannot manage their cells either.

**The first idea** was to let the joining key, which anyone has, submit the governors' orders while a restore is suspected. But strangers could then put calls ahead of everyone's.

**The fix.** The other subnets' heads name their delegate, and a restored subnet that is behind them takes orders from that key ([the design](../witnesses.md)). So the present delegate's `tess realign` is enough.

**The tests.** `governors_need_no_retired_key_to_give_a_restored_subnet_their_handover` now passes. `retired_governors_give_a_restored_subnet_no_order_and_the_present_ones_need_none_of_their_keys` runs on real processes.

**The limit.** A subnet without a peer has only its backup's word on who governs, so it still needs one key from that time. Take a backup after each handover.
