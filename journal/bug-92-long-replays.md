# Bug 92: a busy subnet replayed its logs for over 5 s after a power cut (open on slow disks)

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
sooner ([checkpoints](checkpoints.md), [growth](growth.md)). A subnet executes little more than 1.5 billion gas in the time that a quorum takes to write one, so slow disks now slow a busy subnet.

**Limits.** The bound is in gas, so it is 5 s only on a machine that executes a unit in about a nanosecond, and writes a checkpoint in about eight seconds. A node that loses power again before its first checkpoint after a
restart has up to 1.5 billion more to replay the next time.

**Independent attack.** The slowing had made a new bug. One node with slow checkpoints did not slow the subnet, but fell behind it, and went on slowly when another node crashed and it was needed.
The subnet then answered nothing for 7 to 28 s. A slowed node with over two payloads waiting now executes each once it is 1.5 s old, and the same stories take under 3 s
(`a_node_with_slow_checkpoints_keeps_up_and_can_make_up_the_quorum`). Slow nodes could then be pulled along in turn and never slow the subnet, so what ran beyond the limit before a checkpoint
counts double towards the next slowing (`the_replay_is_as_short_when_checkpoints_are_unevenly_slow`). That costs a subnet with slow disks some more of its speed.

**What is left.** Of 54 simulated power cuts with checkpoints of 5 to 8 s on over f nodes, 6 took over 5 s, and the worst 5.9 s. Before that change it was 12, and 9.4 s. With slower checkpoints the replay grows
by a fifth of a second in each second: `the_replay_is_as_short_when_checkpoints_take_a_minute` is expected to fail. While no checkpoint ends, either the replay grows or the calls stop. A rate that falls as the
replay grows, with blocks that shrink to match, would put that off for much longer, and has not been tried.

A second reader read the rule that lets a slowed node keep up, and found no fault. It changes when a block is executed, and not its result. No new attack on it was run.

**On a quiet machine,** with all of these fixes, the first case kept P7 in its one run. [The record](promise-check.md#drills-and-cost) has what the fixes together cost a sale.
