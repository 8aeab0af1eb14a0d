# Bug 4441: only a retired key can give a restored subnet the governors' handover

**Open.** Found by reading, while [the gate](../comparing-a-restored-subnet.md) was designed.

**What happens.** A manager takes calls only from keys that it knows. If the backup is older than a handover of the governors, and none of the keys from before it is left, nobody can submit that handover. That has always cost the governors their say on that subnet. With the gate, its tenants cannot manage their cells either.

**What would mend it.** Let the joining key, which anyone has, submit the governors' orders while a restore is suspected. An order carries its own signatures. That needs a bound on what strangers can then put ahead of the governors' calls.

**The test.** `governors_need_no_retired_key_to_give_a_restored_subnet_their_handover` is expected to fail.
