# Bug 1900: one hung checkpoint let f liars hold calls back for ever (partly open)

**Found by** the attack on the second fix of [bug 92](bug-92-long-replays.md).

**How it showed.** One honest node's checkpoint never ended, and f liars asked for no calls at all. That made f + 1, so the subnet admitted 3.5 million gas a second for as long as both lasted.

**Cause.** Rule `flow.rate` holds calls back so that a restart's replay stays under 5 s. A node went on asking for that when its replay was already longer, and the rate could keep no promise.

**Fix.** A node stops asking once its replay is 5 billion gas. We had reckoned five minutes for that. It takes eight in the simulator, where the lowest rate admits only 2.6 million gas a second.

| Not built | Why |
|---|---|
| Need 2f + 1 nodes to ask | With f + 1 slow disks, replays took 5.2 to 7.5 s before the rule |
| Stop asking after 20 s without a write, as for a hung log | Checkpoints of a minute keep the 5 s today, and would not |

**Test.** `power_cuts::a_liar_and_a_hung_checkpoint_hold_calls_back_for_under_ten_minutes`.

**Cost.** If over f checkpoints take more than eight minutes, the subnet now serves at the rate of slowed execution from then on, and its replay grows by a fifth of a second in each second.
By calculation, a power cut after ten minutes then costs about 30 s, where it cost about 7.

**What is left.** The eight minutes. No node can tell one slow disk and f liars from f + 1 slow disks, for which the rule exists.
`under_the_lowest_rate_the_owner_and_other_tenants_are_served_and_it_ends_with_the_lie` plays them.

**The test of what is left.** `a_liar_and_a_hung_checkpoint_do_not_bring_the_subnet_to_its_lowest_rate` is expected to fail. It runs in the simulator.
