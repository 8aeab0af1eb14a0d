# Bug 47: one address's nonces kept all new users out for ever

This is partly fixed.

**How it showed.** Fresh keys filled the half of a tenant's storage that callers without a pass may take. An hour later a newcomer was still told `TenantFull`.

**Cause.** A call never expires and runs at most once (promises X1 and X2), so its nonce can never be forgotten.

**Fix.** Past that half, a tenant still takes one new key a second, saved up for an hour (rule U6). Those nonces count against no quota, so they cannot keep the owner from
deploying. The lock-out now ends with the flood.

**Test.** `a_strangers_keys_do_not_keep_new_users_out_for_ever` fails without the fix and passes with it.

**Cost.** It changes what a block does. A tenant that is under attack all the time can grow by 2 GB a year beyond its quota.

**What is left.** The room that the flood took is gone for good, and a stranger who goes on can take each new place as it comes:
`nor_for_as_long_as_the_stranger_goes_on` is expected to fail. To refuse the replay of any of N calls takes memory that grows with N, so no bounded store can take new keys
at full speed for ever. Forgetting nonces, and starting unknown keys above the highest that was forgotten, was considered and not built: it makes calls expire, and strands
every client that takes a missing nonce for 0, as `/v1` tells it to. A tenant that requires passes is not affected, and one that has been flooded can begin to.

**Independent attack.** Read, and nothing new was found. No further fix was tried.
