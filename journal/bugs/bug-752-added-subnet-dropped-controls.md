# Bug 752: an added subnet dropped suspensions and the pass policy

**Found by** the tester of networks that change.

**How it showed.** On the new subnet a suspended tenant deployed and ran, and one that required passes took a stranger's call.

**Cause.** What the delegate or the tenant had done was in no order of the governors, so the replay lacked it.

**Fix.** The proof with which a tenant arrives shows its controls and pass policy, and the nodes copy them. Where subnets differ, `tess` takes the proof from one on which the tenant is suspended. See [the design](../owners-across-subnets.md).

**Test.** `whatever_is_ordered_and_whenever_a_subnet_is_added_all_subnets_agree_on_who_may_do_what` and `an_added_subnet_has_the_present_governors_and_gets_a_tenant_as_it_is_now`.

**Cost.** `tess suspend` and `submit` had failed on a subnet that lacks the tenant. That is now common, so they only say so.
