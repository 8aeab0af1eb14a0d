# Bug 807: an export had half of a payment, and said that it was settled

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** With one subnet 170 ms away and several exports at once, a copy had paid 1,600 and received 1,700.

**Cause.** The export read every subnet, then retained a height of each, and took all of those to be later than all the readings. A replica may give a height that it retained 250 ms earlier.

**Fix.** Every cut's certified time is at least 4 s past that of every reading, and no subnet may have run anything of the tenant's in between. See [the decision on cuts](../moves-export-cut.md).

**Test.** `a_tenant_whose_timers_pay_across_subnets_each_second_is_exported_only_once_it_is_suspended`. It checks the rule, and does not stage the race: version 13 exports that tenant between two payments.

**Cost.** A tenant on several subnets must be still for 4 s, where a round trip sufficed. One with frequent timers must be suspended. In the case that showed the bug, with a payment every half second, all 96 exports of each of three runs are now refused.

**A flaw of the first design.** It compared counts of messages only. Another tenant's calls to a suspended tenant fail unrun, but count, so any tenant could have kept another from ever leaving. For a suspended tenant the export compares the grace gas instead.
