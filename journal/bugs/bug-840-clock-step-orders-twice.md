# Bug 840: a step of the bridge's clock made a repeat order twice

**Found by** the tester who tried other systems' public bug reports. The clock was two days slow, and was put right. The next commit forgot a key that was a second old.

**Cause.** Answers were dated and expired by the machine's clock.

**Fix.** The store has a clock of its own, which counts the monotonic seconds for which it has been open, and is saved with each commit. The finder proposed certified time. But some answers have no certificate, subnets' clocks differ, and under `tess up` the nodes' clock is the one that steps. Answers of version 13 begin their 24 hours again.

**Test:** `bridge::calls::an_answer_is_kept_whatever_the_machines_clock_says`.

**Cost.** Answers do not age while the bridge is stopped. An idle store commits once a minute.
