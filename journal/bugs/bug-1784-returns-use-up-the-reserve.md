# Bug 1784: returned tickets used up the gates' reserve

**Found by** the tester of the fixes to the box office and the bridge.

**How it showed.** After 320 returns, newcomers filled the store. Admissions and `cancel` then failed with `OverQuota`.

**Cause.** Each refund took 512 bytes out of the padding of bug 890, even from the admissions' share. Only an order put any back.

**Fix.** A refund takes out only what it writes, and never the admissions' share. Its end puts back what it frees. `enrol` refills the reserve as an order does, so newcomers cannot have the room. `cancel` may use the admissions' share, and nothing is put back after it.

**Test.** `returned_tickets_leave_room_for_admissions_and_a_cancellation`: 880 returns, with the provider up and then down. The test of 890 now shares a helper with it.

**Cost.** One more read in `enrol`. At a full store, once about 1,000 refunds await the provider, the next fails until it answers.

**A wrong guess.** The first draft freed the room after writing the entry, whose size it then knew. But the quota is checked at each write, so room must be freed first.
