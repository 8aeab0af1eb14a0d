# Bug 1120: the delegate could admit any key under a tenant's number

**Found by** a reader of our own manual, which admitted it.

**How it showed.** Where a subnet lacked a tenant, the delegate could name its owner, whose cells then called as that tenant everywhere.

**Cause.** A subnet could not know that the number was in use elsewhere.

**Fix.** Subnet 0 gives out each number once, and every other admission needs a certified proof. See [the design](../owners-across-subnets.md).

**Test.** `the_delegate_cannot_give_a_tenants_number_to_another_key_where_a_subnet_lacks_it` and `whatever_is_ordered_and_whenever_a_subnet_is_added_all_subnets_agree_on_who_may_do_what`.

**Cost.** No tenant is admitted while subnet 0 is down. A tenant that an earlier version admitted only elsewhere is safe once it has been admitted to subnet 0 too.

## A proof from just before a handover

For 30 s, such a proof still brought the retired key to a subnet that lacked the tenant. `tess admit` could use one by accident, since it took its proof before it gave the missed orders.

**Fix.** A call of `admit` takes no owners from its sender's proof. The manager asks the proving subnet itself. That leaves an answer which is on its way during the handover, and orders, which must end in their own block.
So `submit` completes a handover only once every subnet that lacks the tenant is past the expiry of all earlier proofs, and hands over wherever the tenant has arrived.
We weighed sending each handover through the streams. A stream can be late too, so the owner would still need to wait for something.

**Test.** `a_proof_from_just_before_a_handover_gives_the_retired_key_no_subnet`, which was expected to fail, and `a_handover_follows_a_tenant_that_an_older_proof_brings_to_a_further_subnet`.

**Cost.** A handover takes 30 s while some subnet lacks the tenant. Until it is complete the former key may act, as on any subnet that has yet to take the order. `tess admit` on a further subnet needs the streams, so after a restore it follows `tess realign`.

**What is left.** An order still takes the proof on trust for those 30 s. [Dates](../dated-orders.md) do not help, since the admitting subnet has no trace of the handover. An order that asked through the streams would end after its block, and later orders would have to wait for it.
That is not built. `an_order_with_a_proof_from_just_before_a_handover_gives_the_retired_key_no_subnet` is expected to fail.

**Since version 17,** [what was left is fixed](../orders-that-only-permit.md), and its test passes.
