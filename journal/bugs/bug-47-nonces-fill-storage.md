# Bug 47: one address's nonces kept all new users out for ever

**How it showed.** Fresh keys filled the half of a tenant's storage that callers without a pass may take. An hour later a newcomer was still told `TenantFull`.

**Cause.** A call never expires and runs at most once (promises X1 and X2), so its nonce can never be forgotten.

**Fix.** Past that half, a tenant still takes one new key a second, saved up for an hour (rule U6). Those nonces count against no quota, so they cannot keep the owner from
deploying. At first the places went to whoever came first, so a stranger who went on took them all. Now they are shared at each step of a call's way:

- The state gives each node its own part of the trickle, so a lying node takes only its own.
- A node lets an address take a place only while it has more saved up than that address has lately taken (rule V6). Others are told `Overloaded`, so their clients try again.
- A gateway, which nodes see as one address, passes on four first calls from each of its own in two minutes. It learns which tenants are short from a new public row, `01 05 ‖ tenant`.

**Tests.** `a_strangers_keys_do_not_keep_new_users_out_for_ever` and `a_lying_node_does_not_take_every_place_for_a_new_key` in execution, `newcomers_get_in_while_a_stranger_goes_on_sending_new_keys` in the simulator,
and `one_address_behind_a_gateway_cannot_take_all_of_a_tenants_places_for_new_keys` on real processes.

**Changed test.** `newcomers_get_in_while_a_stranger_goes_on_sending_new_keys` put both the stranger's calls and the newcomer's into one author's batch, where no rule can tell them apart. It is now a story of the simulator, which has addresses:
the stranger sends 400 keys a second where it sent 50, and twelve newcomers must get in where one had to. The old story remains as the test of a lying node, with the two in different authors' batches.

**Cost.** It changes what a block does. A tenant that is under attack all the time can grow by 2 GB a year beyond its quota. A newcomer to a flooded tenant may wait n seconds or more for a place, and users who share an address share its places.

**Limits.** The room that a flood took is gone until the operator raises the quota. To refuse the replay of any of N calls takes memory that grows with N, so no bounded store can take new keys
at full speed for ever. Forgetting nonces would make calls expire, and strand every client that takes a missing nonce for 0, as `/v1` tells it to. Each address has a share, so about a hundred
together can still take the whole trickle. A tenant that requires passes is not affected, and one that has been flooded can begin to.

**Independent attack.** A gateway rationed the owner's first calls too, which take no place, so the owner of a flooded tenant could reach only four new cells in two minutes
(`an_owners_first_calls_to_a_flooded_tenant_are_not_rationed`). That is fixed. Guests at one address still get four, even when the flood is over and places are saved up. Gatehouse and any
tenant with the default quotas meet rule V6 only after 16 GiB of guests' nonces, and rule V7 never.

**The test of what is left** is `a_crowd_of_new_users_gets_in_an_hour_after_a_strangers_keys`.
