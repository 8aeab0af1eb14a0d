# Bug 4440: a restored subnet obeys the governors of its backup

**Found** by reading. It was what [the gate](../comparing-a-restored-subnet.md) left of retired keys.

**What happens.** The governors' orders pass the gate, since `realign` needs the delegate and the subnets that they name. So k governors who have been replaced since the backup can give the restored subnet an order of their own, until it is given their retirement. That also parts its chain of orders from its peers'. `tess realign` then fails, and names the difference.

**What was tried.** Holding an order until a peer proves that it has taken it would end this. But a subnet whose peers are gone could then be opened by no key, since `give-up` is itself an order. A delay of some days for unproven orders would serve both, and has not been built.

**The fix.** The subnet need not prove an order, only know that it is behind. Each stream's head now says how often the governors have handed over. While a peer has had more handovers, a restored subnet takes orders only from that peer's delegate, and orders first wait for the peers to answer. [The options](../witnesses.md) are on their own page.

**The tests.** `a_restored_subnet_takes_no_new_order_of_retired_governors` now passes. `an_order_waits_for_the_peers_though_the_restored_subnet_has_never_seen_the_handover` has a thief who is quicker than the peers.

**The cost.** After a pause, orders wait for up to 10 s if a peer is down. A lost handover is submitted by the present delegate, and no longer by any governor.

**The limit.** If no peer that has the handover is heard, the retired governors look just like rightful ones whose peers are gone. Those must be able to give up on them.
