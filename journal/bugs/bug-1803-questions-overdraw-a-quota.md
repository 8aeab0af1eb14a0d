# Bug 1803: unanswered `peer_height` questions stopped a tenant's calls

**Found by** the tester of the fixes of bugs 4 and 769.

**How it showed.** With the streams to an unused subnet stopped, an owner ran `tess passes` again and again. It then had 16 calls in flight, of a quota of 2, and its cells could not call each other on their own subnet.

**Cause.** [The fix of bug 4](bug-04-stale-write-back.md) let 16 questions wait without room. They count for the tenant, and two quotas of overdraft stop new chains towards every subnet (rule `quota.overdrawn`).

**Fix.** A question needs room, unless no other call of that manager waits for the subnet.

| Option | Verdict |
|---|---|
| Always demand room | A tenant that is suspended, or whose storage is full, has none, and could not finish `passes` or `deploy --all` |
| Count questions in the manager's row only | Routing would have to tell their answers from those of the manager's other calls |
| Let later questions share one that waits | An answer must be newer than its question, so they would need a queue |
| One spare (chosen) | It needs no state |

**Test.** `questions_to_a_silent_subnet_keep_to_the_quota`.

**Cost.** A tenant without room asks one question at a time, so of two commands at once, one may have to be run again.
If its cells have filled the quota towards a subnet, a question still overdraws by one. That alone stops other chains only with twice as many such subnets as the quota has calls.
