# Bug 50: dropped early calls filled the table of waiting calls

**How it showed.** After 420,000 early calls from one address, an idle subnet told 50 honest calls 89 times that it was overloaded. The sender of an early call that was dropped
also heard nothing.

**Cause.** A node reported only the calls that a block had turned away from its own batches in that block. An early call is dropped by a later block (rule U5), so its wait kept
one of 400,000 places for a minute.

**Fix.** Execution lists the early calls that each block drops, and every node tells whoever waits for one `NonceEarly`. So a tenant's early calls keep only as many places as fit
in its 8 MiB, about 22,000.

**Test.** `a_strangers_early_calls_do_not_take_all_places_for_calls_that_wait` fails without the fix and passes with it.

**Cost.** None was seen. The table is still not shared by address, so on a subnet with 18 or more tenants that require no passes, one stranger could fill it for 20 s at a time.

**Independent attack.** Read. A dropped call cannot also have been accepted, and a node that knows of an outcome reports no rejection. Nothing was found.
