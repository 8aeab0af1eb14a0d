# Bug 135: a former owner's calls ran after it had been replaced

**How it showed.** Three testers found it, those of the core, of the operator's tools and of every promise, on real processes with no fault. An owner queued some hundreds of costly calls to its manager, and last an `upgrade`.
The operator gave the tenant a new owner, and held the certified reply. Some 85 heights later the revoked key's upgrade ran, and replaced the cell's code.

**Cause.** The owner was checked when a call was accepted, and never again. The operator's call jumps the queue (rule G9).

**Fix.** The manager checks the sender when the call runs. A former owner's call fails as `Invalid`.

**Test.** `a_former_owners_calls_do_not_run_after_it_has_been_replaced` fails without the fix.

**Cost.** It changes what a block does. An owner who is replaced by agreement must wait for its calls to end first.

**Independent attack.** A second tester reran two of the first cases, and the queued upgrade failed as `Invalid`. Reading found no way round.
