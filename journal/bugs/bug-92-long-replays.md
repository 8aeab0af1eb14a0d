# Bug 92: a busy subnet replayed its logs for over 5 s after a power cut (open for work that needs no admission)

**How it showed.** A tenant filled the blocks of four real processes with small writes, and all four were killed and restarted. They replayed about 120 blocks, and answered
the first call after 8 to 13 s, on a busy machine. P7 allows 5 s. Nothing was lost, and no answer was wrong.

**Cause.** A node executes again every block since its checkpoint, and a certificate needs n - f nodes that have done so. Rule J8 bounded that by the clock and by memory, and not by work: a turn came every
30 s. So a subnet that spent more than about a sixth of its time executing could have over 5 s to replay.

**Fix (rules J8 and H6).** A checkpoint is due once the blocks after the last one cost 1.5 billion gas to replay, which is ten full blocks. That alone is no bound, since the blocks that run while it is
written must be replayed too. So if the next falls due meanwhile, execution is slowed to three full blocks in two seconds, and the rest is written in parts of 8 MiB. A restart then replays 3 billion gas,
and what ran slowly. Stopping execution was tried first: with slow disks the subnet then answered nothing for as long as a checkpoint took, which breaks P7 too. This replaces the 12 billion gas at which a node would not pass its turn.

**Tests.** In the simulator, which charges a nanosecond for each unit of gas, four nodes take 800 costly calls a second for 25 s and lose power. They used to answer after 10.4 s:
`power_cuts::a_subnet_with_costly_blocks_answers_within_5_s_of_a_power_cut`. In `the_replay_is_as_short_when_checkpoints_are_slow` each takes 8 s, and the subnet must neither stop nor replay for long.

The first case was run twice on real processes, with two power cuts each. With two to three times as many busy threads as cores, all nodes served after 1.2 s both times. With nearly four times
as many they took 6.1 and 3.2 s, though the node that was watched had only 10 and 16 blocks to replay. It has not been run on a quiet machine.

**Cost.** The launch's busiest subnet writes a checkpoint about every 4 s instead of every 30, and a checkpoint of scattered writes is not much smaller for coming
sooner ([checkpoints](../checkpoints.md), [growth](../growth.md)). A subnet executes little more than 1.5 billion gas in the time that a quorum takes to write one, so slow disks now slow a busy subnet.

**Limits.** The bound is in gas, so it is 5 s only on a machine that executes a unit in about a nanosecond. And it is for n - f nodes. A subnet that also loses another node for good may need one of the f
whose checkpoints were slow, and waits for that as in [bug 29](bug-29-finalizing-waits-for-a-download.md).

**Independent attack.** The slowing had made a new bug. One node with slow checkpoints did not slow the subnet, but fell behind it, and went on slowly when another node crashed and it was needed.
The subnet then answered nothing for 7 to 28 s. A slowed node with over two payloads waiting now executes each once it is 1.5 s old, and the same stories take under 3 s
(`a_node_with_slow_checkpoints_keeps_up_and_can_make_up_the_quorum`). Slow nodes could then be pulled along in turn and never slow the subnet, so what ran beyond the limit before a checkpoint
counts double towards the next slowing (`the_replay_is_as_short_when_checkpoints_are_unevenly_slow`). That costs a subnet with slow disks some more of its speed.

**Second fix (rule H9).** Slowed execution still added a fifth of a second to the replay in each second. With checkpoints of 5 to 8 s on over f nodes, 6 of 54 simulated power cuts took over 5 s, and the worst 7.5 s.
Now a slowed node tells its peers a rate, which is that of slowed execution at first, and from a replay of 3.45 billion gas on halves with each 75 million. Once f + 1 nodes ask, every node holds its admission of calls to that. Blocks then shrink because fewer calls
come, and what has been admitted is answered as soon as ever. The rest get `Overloaded`. Tenants share the rate as they do under any overload, so one tenant's costly calls do not keep out another's cheap ones.

| Checkpoints take | Power cut after | First new certificate |
|---|---|---|
| 5 to 8 s, in the same 54 stories | 15 to 31 s | 3.7 s at worst |
| 3 to 20 s, in 84 stories with twice the gas run | 11 to 31 s | 4.6 s at worst, against 9.8 s without H9 |
| a minute | 50 s | 4.1 to 4.5 s; two more cuts, 5 s apart, add 0.3 s |
| 200 s | 180 s | 4.9 s |
| ten minutes | 400 s | 6.2 s |

The tests are `the_replay_is_as_short_when_checkpoints_take_a_minute`, `..._when_just_over_f_nodes_have_slow_checkpoints`, `cheap_calls_are_answered_while_costly_ones_are_held_back_and_the_rate_returns_with_the_disks`,
`a_liar_cannot_have_calls_held_back_by_saying_that_its_checkpoints_are_slow` and `an_endless_chain_does_not_have_another_tenants_calls_held_back_in_vain`.

It costs a new message, `Slowed`, and much speed on slow disks. With checkpoints of 2 to 4 s a busy subnet ran 1 to 6% less gas, and with 5 s 15% less. Once a checkpoint is ten seconds late it admits under 20 million gas a second, and soon 3.5 million, where it ran 225 million. Beside one honest node that is slowed,
f liars can bring that about until its checkpoints catch up.

The rule that lets a slowed node keep up was attacked with it, in 42 simulated stories in which one node of four crashed while one or more of the others were slowed. No certificate came more than 1.5 s after the last. A call to the flooded cell itself could be refused for 15 s, and for over 40 s without H9.

**What is left.** Timers, chains of calls, other subnets' messages and liars' batches need no admission, and still add up to a fifth of a second in each second while over f nodes wait for a checkpoint.
`the_replay_is_as_short_when_a_chain_of_calls_runs_through_a_slow_checkpoint` is expected to fail. And as the table shows, calls alone pass the bound if a checkpoint takes over about two minutes.

**Tried, and not kept.** Makers also shrank each block's gas to the rate, and voters took such blocks while they knew of f + 1 slowed nodes. The chain's test then passed. But work that had been accepted now waited for the disk:
with checkpoints of 40 s and 150 calls a second from another subnet, over 3,000 calls waited more than 5 s, and some more than 35 s. Without it none waited over 0.5 s. That breaks P7 with no power cut at all, which is worse.
No rule avoids both. While no checkpoint ends, accepted work either waits or lengthens the replay.

**On a quiet machine,** with all of these fixes, the first case kept P7 in its one run. [The record](../promise-check.md#drills-and-cost) has what the fixes together cost a sale.

**Independent attack on H9.** It found no way to shut anyone out. With one checkpoint that never ends, a liar that asks for no calls at all, and strangers who flood the operator's own tenant, the operator and another tenant were answered within 4 s,
and the rate was back 3 s after the lie (`under_the_lowest_rate_the_owner_and_other_tenants_are_served_and_it_ends_with_the_lie`). A call that uses all of a message's gas is admitted too (`so_is_a_call_that_costs_far_more_than_the_rate_allows`).
The cost above is real: while one honest node's checkpoint hangs, f liars can keep the whole subnet at the lowest rate.
