# Bug 891: one failed restart ended Gatehouse's bridge for good

**Found** by the tester of Gatehouse's reports. The bridge was killed while the machine could make no process.

**Cause.** The error left the loop of restarts, and went to a promise that had been settled already.

**Fix.** Once a bridge has served, every failure of a start is logged, and the start is tried again.

**Test.** `gatehouse/box-office/tests/machine.test.ts`.

**Cost.** None.
