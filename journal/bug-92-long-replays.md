# Bug 92: a busy subnet replays its logs for over 5 s after a power cut (open)

**How it showed.** A tenant filled the blocks of four real processes with small writes, and all four were killed and restarted. They replayed about 120 blocks, and answered
the first call after 8 to 13 s, on a busy machine. P7 allows 5 s. Nothing was lost, and no answer was wrong.

**Cause.** A node executes again every block since its checkpoint, and a certificate needs n - f nodes that have done so. Rule J8 bounds that by the clock and by memory, and not by work: a turn comes every
30 s. Its 12 billion gas only stop a node from passing a turn, and never bring one forward. So a subnet that spends more than about a sixth of its time executing can have over 5 s to
replay. Turns are spread out, which hardly helps, since the quorum needs some of the nodes whose checkpoints are oldest.

**Tried.** One more condition in the state worker: write a checkpoint out of turn once the blocks since the last one cost over 2 billion gas to replay. With it the
story below is answered within 5 s. It was run on nothing else, and is not in the code, because its price is unmeasured and probably high:

- The launch's busiest subnet would write a checkpoint every 5 s instead of every 30. A checkpoint of scattered writes is not much smaller for coming
  sooner ([checkpoints](checkpoints.md)), and sales in which all nodes wrote them again and again missed the target ([growth](growth.md)).
- It is no bound where checkpoints are slow. The blocks that run while one is written must be replayed too, so a true bound has to hold execution back, as H6 does for memory.

**What is left.** Try that condition on the first case, and measure an on-sale and the drills with it.

**Test.** In the simulator, which charges a nanosecond for each unit of gas, four nodes take 800 costly calls a second for 25 s and lose power. They answer after 10.4 s.
`power_cuts::a_subnet_with_costly_blocks_answers_within_5_s_of_a_power_cut` is expected to fail. Its calls write next to nothing, so it shows the replay but not what checkpoints cost.
