# Bug 149: a node that came back to a busy subnet stayed behind, and stalled it when it was next needed

A tester of the core found it, on real processes. It is partly open: see "What is left".

**How it showed.** One tenant's timers kept execution 95% busy. A node that was paused for 12 s was still behind 90 s later, and had fetched no snapshot. When another node crashed, no call was answered for 5 to 9 s.

**Cause.** A node fetched a snapshot only if that was 20 s ahead, or if it was starved of blocks. Otherwise it replayed. But rounds stretch to the speed of execution (M4), so a full subnet goes on as fast as a node can replay.

**Fix.** It has three parts.

1. *Fetch by the cost of the replay (J3).* A snapshot that f + 1 peers offer is fetched if it saves 2 billion gas, or 1 billion while the subnet is stalled. Execution goes on beside it, as before.
   Each round of pieces waits for the blocks that the state worker has in hand, so it is given fewer when they are costly.
2. *Offer the newest state while stalled (J12).* A pin can be 5 s old, and that replay alone kept calls waiting for 6.1 s.
3. *Leave slack (J13).* A download leaves the node about 15 blocks behind, and it serves within 12. More downloads did not close that gap, even with execution stopped for them, since the sources are busy too.
   So its peers rest for an eighth of each block's time while it trails.

**Tests.** They are in `busy_returns::`. `a_busy_subnet_that_needs_a_node_which_was_away_answers_within_5_s` waits 1.7 to 3.2 s. It was seen to fail without the fix (8.5 s), and without part 1 or part 2 alone.
`a_node_that_is_not_needed_serves_steadily_within_20_s` was seen to fail without part 1 or part 3, and has since been [made stricter](../changed-tests.md): the node must serve within 10 s, and steadily from 12 s.
`a_peer_that_seems_to_trail_for_ever_costs_under_a_sixth_of_the_blocks` measures the cost.
In the tester's script, on release builds and a crowded machine, the wait was 13.8 s without the fix. With it, it was 0.3 to 3.0 s in seven runs of 4, 7 and 13 nodes, and a node that was left alone served after 5 s.

**Cost.** While blocks are over half full and a peer trails, the subnet executes up to 11% fewer of them (176 for 198). One liar, or one slow node, can keep that up, and a node that crashes causes it for 24 blocks.
A node that restarts into a full subnet now fetches a snapshot where it would have replayed, and so must write a checkpoint before it serves (H5). No vote has changed, and no message has a new format.

**Limits.** The replay is judged by gas, so blocks that take much longer than their gas says ([bug 79](bug-79-one-message-waits-for-the-disk.md)) are still replayed. If a download is slower than the replay,
a subnet that needs the node waits for the replay ([bug 29](bug-29-finalizing-waits-for-a-download.md)).

**Independent attack.** A tester who did not write the fix made 52 runs on real processes, against it and those of bugs 161 and 166. None showed a lost call, a double call or a wrong answer. The first case now waits 0.4 s, and a returning node serves within about 4 s.
Upgrade stops during an absence, power cuts just after a snapshot, liars and overload gave no new stall. One power cut of all nodes took 5.5 s on a very crowded machine; side by side afterwards, it took 0.5 to 1.9 s with the fix and 1.7 to 5.5 s without.
That tester did not try 13 real nodes, or a liar that claims to trail. Three cases still failed, as they did before the fix.

**Second fix.** Each of the three was followed block by block in the simulator. Each one's test is in `busy_returns::`, and was an expected failure with the same limits and load.

1. *A node with a slow disk stayed behind for good.* Its long checkpoints kept it slowed (H6), so it executed each block only once that was 1.5 s old. That was 17 heights, and a node serves within 12 (H5).
   It now also executes whatever a quorum is five heights beyond. A node whose share is needed is part of that quorum, so more than f slowed nodes still slow the subnet. Heights are counted, and not payloads, since H5 counts empty blocks too.
   The tests are `a_node_with_a_slow_disk_comes_back_to_a_busy_subnet` and `a_node_with_slow_checkpoints_serves_throughout_bursts_of_costly_calls`.
2. *A needed node kept calls waiting if the busy tenant also wrote.* Each round of pieces waited for a block of the node's own replay. So the window of J12 never opened, and 29 MB took 8 s.
   The replay now pauses for the download (J3), for under half of its own length and at most 5 s. In `a_subnet_whose_busy_tenant_also_writes_answers_within_5_s_of_needing_a_node` the wait fell from 9.6 to 3.7 s.
   `a_download_that_brings_nothing_lengthens_the_replay_by_under_a_half` checks the bound. With f sources that withheld their pieces and shares, on 4, 7 and 13 nodes, none of 11 stories waited longer than before, or over 3.6 s.
3. *A wiped node was slow to fetch from busy peers.* A source's state worker was given one piece at a time, and each waited for two blocks, so three sources sent 2.3 MB a second in all.
   A source now leaves slack for a peer that is fetching (J13). It charges each request from when it came (J5), so all that have waited for a block are served in the rest after it. That gives about 10 MB a second.
   In `a_wiped_node_of_a_busy_subnet_serves_within_30_s` the node serves after 27 s. The same cause kept a node behind a busy writer for good (`a_node_that_is_not_needed_comes_back_beside_a_busy_writer`).

Varying the load showed a fourth case. Blocks of 60 million gas also fill execution, but got no slack, and a returning node took up to 28 s. J13 now holds from a quarter of a full block (`a_node_comes_back_to_a_subnet_that_smaller_blocks_keep_busy`).
All of these tests but that of the bound were seen to fail without the fix. The second case's also failed without the pause alone, and the third's without the sources' slack alone.

The tester's scripts were run again on real processes, on a machine with about twice as many busy threads as cores:

| Case | Before | After |
|---|---|---|
| Syncs of 0.7 s, and a pause of 12 s: serves steadily after | 7 s (on a quieter machine, never) | 3 s |
| A writer, and needed after 12 to 16 s away: calls wait | 4.2 to 4.8 s | 2.9 to 3.2 s |
| The same after 17 or 18 s, when it fetches 60 to 80 MB | 4.2 to 6.0 s | 3.6 s once, and 5.4 to 5.7 s five times |
| Wiped, with 360 MB: serves after | over 55 s | 44 s |

**Its cost.** No vote or message has changed.

- If a download loses, the pause was in vain. On links of 20 Mbit/s, simulated waits of 5.1, 6.8 and 15.9 s became 5.6, 9.2 and 20.9 s. Shorter ones grew by 0.1 s at most.
  Ending the pause unless 6 MB a second had come was tried. It helped there, but a download that began slowly then lost its pause for good, and a wait on a fast link went from 3.7 to 8.0 s.
- A full subnet executes up to 11% fewer blocks while a peer fetches from it. A liar could already cause that by claiming to trail. It can now do so with blocks that are over a quarter full: 8% fewer, at 60 million gas.
- A source may send a peer several pieces at once, as many as it had queued. Its rate over time is as before.

**What is left.** In the simulator, on links of 100 Mbit/s or more, the node now came back in every story. But the time that it takes grows with what it must fetch, and three limits can still be missed. Each has an expected failure in `busy_returns::`.

1. *A needed node that has missed over about 70 MB keeps calls waiting for over 5 s* (`that_subnet_answers_within_5_s_if_the_node_was_away_for_longer`). Its peers take 1.5 to 2 s to find that they are stalled, and it then fetches a pin and their newest state in turn.
   Turning to the newest state at once was tried. It saved up to 0.6 s, cost up to 0.8 s on slow links, and would let liars keep a download changing direction (J4), so it was not kept. The rest is the download itself, as in [bug 29](bug-29-finalizing-waits-for-a-download.md).
2. *Beside a tenant that fills execution and writes 2.5 MB a second, a node that was away for 9 to 18 s serves after 12 to 18 s,* where the target is 10 (`that_node_serves_within_10_s`). After 40 s away it takes 31 s. On links of 20 Mbit/s, which that tenant's writes fill, it had not served after 45 s.
   It needs several downloads, of pins that are 5 s apart, and slack then closes the gap by under a block a second. A longer pause, and twice as many open requests, did not help.
   A rest of a third of each block gave 8.4 and 10.0 s, but would let one liar take a quarter of a full subnet's blocks.
3. *A wiped node of a busy subnet of four misses 30 s from about 200 MB of state on* (`that_wiped_node_serves_within_30_s_if_the_state_is_larger`). With 320 MB it takes 40 s, and 27 s if the subnet is idle, since J5 lets it take only 12 MB a second.
   Six requests at each source, and a limit of 18 MB a second, gave 28 s. But 260 MB still took 32 s, and the second case became up to 4 s slower, so that was not kept.

**An attack on the second fix** lost no call and got no wrong answer. The node with slow syncs served steadily about 5 s after its pause, and beside a liar calls waited at most 3.6 s.
On a very crowded machine it could not confirm the gain beside a writer: calls waited 3.7 to 7.9 s, against 3.9 and 6.2 s before. No liar was written to abuse the pause or the slack.

**The third case** has since been fixed by [the bulk budget](../bulk-budget.md), and its test is `a_wiped_node_of_a_busy_subnet_with_320_mb_serves_within_30_s`.

**In version 12** the first case waits 5.2, 4.9 and 6.2 s after absences of 45, 60 and 80 s. In the second, 153 MB fill the link for 2.6 s. A second passes before the node chooses a snapshot, though offers are sent to it at once. We guess that its
peers' backlog has used up their budgets. The rest is the rate's ramp, a second download, and three blocks. The first two stories are so near the limit that [unrelated changes](../checkpoint-thread.md) have moved them across it.

**In version 15** we traced the absence of 80 s, whose call waits 6.4 s.

| Until, s | The node |
|---|---|
| 1.5 | executes seven blocks from before its pause, and chooses no snapshot, though its peers have sent offers from the start |
| 5.2 | fetches a pin of 197 MB, at the link's speed after the first half second |
| 5.6 | fetches its peers' newest state, 10 MB |
| 6.4 | executes four blocks |

Without the first row the wait would still be about 5 s, and a longer absence would pass that again. So what is left is [bug 29](bug-29-finalizing-waits-for-a-download.md), and we changed nothing.
