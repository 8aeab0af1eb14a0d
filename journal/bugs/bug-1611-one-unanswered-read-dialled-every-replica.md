# Bug 1611: one unanswered read of the epoch dialled every replica

**Found by** the tester of the clients' fixes, by reading.

**How it showed.** Against 13 mock replicas of a stalled subnet, a TypeScript client made 26 dials in a row. Every client that had come to use replicas would do so in the same stall.

**Cause.** The fix of bug 571 asked each replica, with a connection for each question, outside `dials.budget`.

**Fix.** One connection carries a replica's questions. After an unanswered read each such dial comes from the budget, and the next look goes on where the last stopped. Replicas that have a connection go first, since one running leaver is enough.
Small networks have room, and an old proof is real evidence of leavers, so those two cases still ask all at once.

**Test.** "a stalled subnet's replicas are all asked for the epoch, but within the budget of dials".

**Cost.** In a large network with no gateway in reach, finding the newcomers waits for the budget, which may be 30 s or more for each replica asked.
