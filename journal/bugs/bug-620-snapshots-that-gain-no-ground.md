# Bug 620: a node far behind a full subnet never caught up

**Found by** a sale on cold state under full load. A restarted node fetched snapshot after snapshot, and had not served after 78 s.

**Cause.** A subnet whose execution is full goes on as fast as a node can replay, so its nodes leave slack for a peer that trails (rule `catch-up.slack`). But they did so only up to 31 heights, since a peer further back might be dead, and
a snapshot was expected to bring it nearer. If the state's changes take as long to fetch as to make, no snapshot does. The node then gained nothing by either way.

**Fix.** A peer that is further behind gets the slack too, for as long as it asks for offers, which shows that it runs.

The manual also said that a node stops fetching to save gas once its execution has won a race. The code did so only if the loser had been over 15 s ahead. It now does so always.
In the drill `cold-state` the restarted node began six downloads in a row, paused its replay for them or shared its thread with them, and overtook each.

**Options.** In the simulator, timers keep execution full and write 2.5 MB a second. Each entry is when the node served, or how far behind it was after 120 s, and how many snapshots it adopted.

| Links, Mbit/s; absence | 16; 5 s | 20; 5 s | 24; 10 s | 30; 10 s |
|---|---|---|---|---|
| Before | 54 heights; 2 | 95 heights; 19 | 27 heights; 25 | 35 s; 7 |
| Stop fetching once a snapshot gains under an eighth of its time | 35 heights; 0 | 33 heights; 2 | 46 heights; 5 | 30 s; 6 |
| **Slack at any distance** | 35 s; 0 | 40 s; 3 | 45 s; 10 | 25 s; 5 |
| Both | 35 s; 0 | 35 s; 2 | 55 s; 5 | 25 s; 5 |

We had expected the futile downloads to be the fault. Ending them only held the node where it was, and added nothing to the slack, so that rule was not kept.

**Tests.** `repeated_snapshots::a_node_that_no_snapshot_brings_near_a_full_subnet_still_catches_up` plays the first three columns.
`a_node_whose_replay_has_won_a_short_race_fetches_no_more` lost six races, and now loses one.

**Cost.** A full subnet executes up to a ninth fewer blocks for as long as any node is catching up. A liar could already cause that.

**Limit.** The slack gains one block in eight, so such a return takes far over the target of 10 s. A node that executes over a ninth more slowly than a full subnet serves only when the load eases.

## On cold state (partly open)

A node that votes loads a block's rows two or more blocks before it runs. A replay loaded them only as it handed the block over, so on cold state it had less lead than the subnet that it had to overtake. It now asks three blocks ahead
(`a_replay_asks_for_rows_ahead_of_nearly_every_block`). We found that by reading.

These are runs of `cold-state --nodes 4`, with development builds, at load averages of 60 to 300. The disk was shared. In the first two it was at its limit, and gave 48,000 and 52,000 reads a second, of the 50,000 and 58,000 that it could.

| With | Calls answered a second, of 7,500 | Downloads begun | The node served after |
|---|---|---|---|
| [bug 707](bug-707-downloads-starved-the-checkpoint.md)'s fix | 3,728 | 6 | 145 s |
| and slack, and the end of short races | 3,913 | 3 | 145 s |
| and the earlier loading, and [bug 1902](bug-1902-a-restart-chose-a-needless-snapshot.md)'s fix | | 1 | not in 28 s, when we had to end the run |
| the same, with the CPU short and the disk at half its limit | 2,422 | 1 | 23 s |

The conditions differed too much to credit the last result to the change. The three whole runs broke no promise. In each, 320,000 to 460,000 events waited past the drill's 30 s of grace, and the backlog then drained.
In the third, the node executed 2.6 blocks a second while the subnet made 3.1, and its download brought only 7 MB in 20 s. So the limit above holds there, and the drill still fails.
We guess that each round of pieces waited behind four blocks, which count as cheap by their gas, but took 0.4 s each.

In the simulator, `a_node_that_executes_more_slowly_than_a_full_subnet_still_comes_to_serve` shows the limit, and is expected to fail. With 0.2 s added to each job of its state worker, the node is 133 heights behind after a minute.

## A download was given up just before it ended

**Found by** the first test above, which failed after unrelated changes of timing: on 24 Mbit/s the node served after 66 s, where 60 are allowed.

**Cause.** Each download took about 4 s and gained six heights. Rule `snapshot.gains` allowed it as long as the replay alone would take, which was hardly more, though the replay had been paused for part of that time.
So one that was a little slower was given up in its last second, no other was tried, and the slack alone had to make up 40 heights.

**Fix.** The pause is allowed on top, since it cannot be won back. A useless download can so last up to 5 s longer.

| Links, Mbit/s; absence | 16; 5 s | 20; 5 s | 23; 10 s | 24; 10 s | 25; 10 s |
|---|---|---|---|---|---|
| Before, the node served after, s | 43 | 38 | 71 | 67 | 40 |
| Now | 43 | 40 | 50 | 56 | 40 |

The fourth column is still near the test's limit. There the node begins no download after its sixth, and we did not find why.
