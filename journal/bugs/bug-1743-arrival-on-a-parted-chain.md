# Bug 1743: on a parted chain, new orders for an arrived tenant failed with "there is no tenant"

**Found by** the tester of the fixes for orders and backups.

**How it showed.** The governors' chains had parted, and a tenant came from the longer to the shorter. Orders to recover or resume it there used up their numbers in vain.

**Cause.** Rule `tenant.arrived` compared the counts of two different chains.

| Option | |
|---|---|
| Take the rule away | A restored subnet would again revive a vetoed recovery, which is worse |
| Keep the source's last hash | It tells only the last of the skipped orders apart |
| Put the source's orders in the proof | One order can fill a call by itself |
| **The source compares the chains** | Chosen. The manager asks it anyway, and it has the orders |

**Fix.** The question names the asking subnet's last order. If the source's next one does not follow that, the rule does not apply. Where it does apply, the failure now gives the true reason.

**Test.** `a_tenant_that_the_delegate_brings_from_a_longer_chain_can_be_recovered`.

**Cost.** 41 bytes in the question, and one in the answer.

**What is left.** An admission by order has only a proof, which does not show that the chains have parted. Nor can the source know of a parting that comes later. Those orders still fail, with the true reason, until the shorter chain has passed the other's length at the arrival. Each failure uses a number, so repeating the order gets there. `a_tenant_that_an_order_brings_from_a_longer_chain_can_be_recovered` is expected to fail.

## The rest, fixed

The arrival is stamped, and the rule covers no order that is [dated](../dated-orders.md) after it: the source cannot have taken that one, on any chain. The test passes unchanged. An order that was proposed before the arrival is still told by its number.
