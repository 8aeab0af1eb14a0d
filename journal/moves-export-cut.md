# Where an export cuts

**Partly replaced:** the wait of 4 s on certified time is now [asking the subnet for the time](time-call.md).

**The problem.** An export takes one height of each subnet. Those must have all that was saved before it began, must not divide a call, and must leave no
message behind (bugs 807 to 810). The exporter has no key, and may reach only one gateway.

| Option | Verdict |
|---|---|
| A barrier call on each subnet | Needs no clock, but needs a key, and a suspended tenant takes no call |
| Ask n - f replicas for their heights | Impossible through a gateway |
| Compare the streams' heads at the cuts | Needs no clock, but tenants share streams, so on a busy network the heads would seldom fit |
| Trust the statement's counts | They leave out other tenants' calls and deferred answers. A new count would be one more copy to drift |
| Carry the messages | Freezes the replicas' encodings in the file, and answers to clients and other tenants have nowhere to go |
| **Certified time, and the rows at the cut** | Chosen |

Each subnet is read, and then cut at a certified time 4 s past every reading, which is twice the bound of P14. If no handler has run on a subnet in between,
all that has run anywhere came before the readings in real time. Every cut is later than those, so it has each cause. Idle rows then show that each effect has run too.

A suspension is the way to rest for a tenant with timers, or with callers that it cannot stop. Two things would have defeated it. Other tenants' calls
still count as messages, so the grace gas is compared instead. And it defers timers that were in inboxes, so those are carried.

**Cost.** About 4 s for each export, by construction. The options were not timed against each other.

**Later.** A barrier that needs no key turned out to be possible, and has replaced the 4 s and the clocks: see [asking for the time](time-call.md).
