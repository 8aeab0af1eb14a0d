# Bug 4440: a restored subnet obeys the governors of its backup

**Open.** It is what [the gate](../comparing-a-restored-subnet.md) leaves of retired keys.

**What happens.** The governors' orders pass the gate, since `realign` needs the delegate and the subnets that they name. So k governors who have been replaced since the backup can give the restored subnet an order of their own, until it is given their retirement. That also parts its chain of orders from its peers'. `tess realign` then fails, and names the difference.

**What was tried.** Holding an order until a peer proves that it has taken it would end this. But a subnet whose peers are gone could then be opened by no key, since `give-up` is itself an order. A delay of some days for unproven orders would serve both, and has not been built.

**The test.** `a_restored_subnet_takes_no_new_order_of_retired_governors` is expected to fail.
