# Turns at an inbox

**Current.**

**The problem.** An inbox was one queue, and three rules had been added to keep one tenant from holding up another in it. I5 gave each other tenant 32 places, by an *estimate* of their gas, with a second
queue behind those. I8 let a cell's own messages overtake forwarded ones, on a credit. A third gave paced calls one turn in a power of two. A message could wait in six places, a cell's row had seven fields for this, and
two bugs were open: an estimate can be diluted ([192](bugs/bug-192-cheap-calls-dilute-an-estimate.md)), and answers that must keep their order closed the cell ([114](bugs/bug-114-anothers-answers-close-a-cell.md)).

**The choice.** One rule, `inbox.turns`: a queue for each sending tenant, served by start-time fair queuing (Goyal, Vin and Cheng, 1996) on the gas that was really used. No estimate takes part, so 192 closes. A cell is
lightly loaded if its *own* queue is short, which is all that a new call waits behind, so 114 closes: 0 of 240 users are refused, where 112 were. A cell that no other tenant reaches has one queue, and no state for turns.

The review had asked for a queue for each *sender*, runnable or parked for a reason, which would also replace the queues of Q6 and Q8. These forms of it were worked through on paper, and not built:

| Design | Why not |
|---|---|
| A stored queue for each sender, and a stored index of their heads | A backlog of clients' calls would take two rows for each, where it takes one. Only cells ever need their order kept across queues. |
| The same index in memory | Other tenants' messages cannot be refused. At 100 bytes each, 100 tenants with full quotas on 8 subnets would take 3.8 GB, and each start would read them all. |
| Park a tenant's queue in place for Q8 | Another tenant's call must fail while its answers are held. Behind a parked answer it would wait, and hold that tenant's room. |
| Count every message at its full gas | A congested cell's turn is 250,000 gas, so one own call of 15,000,000 would let a rival's cheap flood have the next 60 turns. Hence the cap of 1,000,000 for the cell's own tenant. |

So a message now waits in one of three places: an inbox, the calls that wait for room, or the held ones. [Bug 107](bugs/bug-107-turned-away-below-the-quota.md) is about room and not order, and stays.

**Old rows.** Every cell's row changes, so the code that read short rows in place is gone. One step pads them, since the default of every added field is encoded as zeros, and another sorts each old inbox into queues.
Only a stream's head is still read in two forms, because peers certified the old one. Two tolerances stay as well, for forwards that versions 6 and 7 counted otherwise and that may still be in flight.

**Cost.** A forwarded message writes one small row, for 2,000 gas. A stored message is found by a search, where it had a known key.
