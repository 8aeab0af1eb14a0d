# Bug 50: dropped early calls filled the table of waiting calls

**How it showed.** After 420,000 early calls from one address, an idle subnet told 50 honest calls 89 times that it was overloaded. The sender of an early call that was dropped
also heard nothing.

**Cause.** A node reported only the calls that a block had turned away from its own batches in that block. An early call is dropped by a later block (rule U5), so its wait kept
one of 400,000 places for a minute.

**Fix.** Execution lists the early calls that each block drops, and every node tells whoever waits for one `NonceEarly`. So a tenant's early calls keep only as many places as fit
in its 8 MiB, about 22,000. But those of 18 tenants could still fill the table, so an address may also have only three times as many places as are free.

**Test.** `a_strangers_early_calls_do_not_take_all_places_for_calls_that_wait` fails without the fix and passes with it.

**Cost.** One address, a gateway's included, can have 300,000 calls waiting at a node, and not 400,000.

**Independent attack.** Read. A dropped call cannot also have been accepted, and a node that knows of an outcome reports no rejection. The table was not shared by address until a second attack
(`one_address_cannot_take_every_place_and_each_way_of_ending_a_wait_gives_its_place_back`, which fails without that).
The harm was small: in the simulator, beside 30,000 early calls a second to 24 tenants, clients that send again were served within 0.4 s with that rule and without it.

Another reader read that rule, and found that every way in which a wait ends gives its place back, and that the table cannot pass its size.
