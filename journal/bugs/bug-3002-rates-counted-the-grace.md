# Bug 3002: an overloaded sale reported the rate that it was offered

**Found by** reading a report in which holds waited 6 s, and which still gave the full rate.

**Cause.** `answered_calls_per_s` divided all answers by the trace's length, and a sale has 30 s of grace. A subnet that answered a third of the offered rate cleared its backlog in that time.
The costs of a call had the same fault, in the flattering direction: CPU is read over the trace alone, but it was divided by calls that were answered after it.

**Fix.** An answer counts in the second in which it was verified. The two rates, `yardsticks_per_call` and `answered_calls_per_s_per_core` take only the trace's seconds, and the report lists each second.
The plot against load used the answered rate for the offered one, so it now takes the count of calls.

**Test.** `an_overloaded_sale_reports_the_rate_that_it_answered_and_not_the_one_offered`.

**Cost.** A sale that keeps up loses the calls of its last wait, about 0.2 s. So its rate reads 0.3% lower in 60 s and 2% lower in 10 s, and its cost as much higher.

**Figures that rested on it.** The manual's tables headed the offered rate "Calls/s", and now say that it was offered. The comparison with etcd and the drill `overload` count answers by themselves, and stand.
In this journal, a rate or a cost in yardsticks from before version 16 is right only if that run's waits were short against its length. Where holds took seconds, the rate is the offered one, and the cost is too low. The records are gone, so those cannot be computed again.

**Checked on real nodes.** Four nodes of a debug build shared four cores with the driver, and were offered 23,900 calls a second for 6 s. Every call was answered within the grace, and the report gave 11,611 a second, the mean of its six seconds.
