# Bug 4016: a refund that the ledger had was paid again

**Found by** a tester. The provider rejected a refund, the organiser made it by hand, and `gatehouse refund` paid it once more.

**Cause.** The relay read the ledger once, and trusted that reading until `serve` stopped.

**Fix.** A reading decides only the refunds that were open before it began, each of them once, and lapses after four times as long as it took. So a repeat always gets a new one, which also ends [bug 4059](bug-4059-a-paid-refund-stayed-open.md).
A reading for each post would read the ledger once for each ticket of a cancellation.

**Test.** "a rejected refund that was then made by hand is not paid again".

**Cost.** While refunds are being posted, the ledger and the open refunds are read for up to a fifth of the time, where an event without numbered charges read them once. A single refund waits for one reading, and for the pause after the last.

**What no reading can do.** A refund by hand between the reading and the post is not seen.
