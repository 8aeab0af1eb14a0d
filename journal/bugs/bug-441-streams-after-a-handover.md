# Bug 441: streams waited for a subnet's newcomers, and blamed an honest node

**How it showed.** In `drill changes`, one replacement of four running members added 1,234 ms to the longest call, where 500 are allowed. In another handover, a node logged an honest peer's slice as false.

**A wrong guess.** We took it that the new beacon had ranked the absent newcomers first. But in twelve simulated seeds of one subnet the handover added only 140 to 340 ms. And the record showed blocks on time, after a gap of 446 ms.
It was the other subnet that took nothing from the stream for 1.3 s.

**Causes, by reading.** A maker asks only its partner until that one has failed, and four partners were now newcomers without a state. And a slice that was on its way when its epoch ended was checked with the new keys, which cost its sender a turn.

**Fix.** Newcomers count as failed from the start, so their backups are asked. A retired epoch's slice is dropped without blame. These are the waits added to a call between two simulated subnets of 13, in twelve seeds:

| | Mean, ms | Worst |
|---|---|---|
| Before | 260 | 400 |
| Only dropping old slices | 260 | 400 |
| Only asking backups | 242 | 400 |
| Both | 235 | 400 |

So the gain is small there, and no seed showed the drill's 1.3 s. [The handover's page](../handover.md#the-whole-drill) has the later runs on real processes.

**Test.** `replacing_four_running_members_costs_calls_between_subnets_half_a_second_at_most` holds the first two seeds to the limit, since each takes 8 s. It also passed before the fix.
