# Bug 2230: a handover on a parted chain locked out another subnet's delegate

**Found by** a test that was written for an untried suspicion.

**How it showed.** Two subnets had [parted chains](bug-1631-parted-chains.md), and subnet 0 took a handover. `tess suspend 1 --subnet 1` refused subnet 1's delegate, and asked for a submission that could never succeed.

**Cause.** Bug 2162's guard compared only the counts of handovers.

**Fix.** The guard ignores a subnet that proves another order in place of the last one of the subnet that obeys the key. Without that proof it still refuses.

**Options that were weighed, and not built.** The chains' lengths cannot tell a longer parted chain from one that is merely ahead.

**Test.** `a_handover_on_a_parted_chain_retires_no_other_subnets_delegate`, which fails without the fix.

**Cost and what is left.** One more read, of at most 3 s, for each subnet with more handovers. Subnets keep only the governors' orders, so by reading, `tess passes` and `tess family` still refuse like this if a tenant's own chains have parted.

## A tenant's chains

The guard now also ignores a subnet that has more handovers in no more orders, unless a recovery has begun its chain anew. That needs no stored order, and `a_handover_on_a_tenants_parted_chain_retires_no_other_subnets_delegate` shows it.
If the tenant's other chain is the longer one, nothing tells it from one that is merely ahead, and the commands still refuse. The owners can then use an order with `--follow`.
