# Bug 149: a node that came back to a busy subnet stayed behind, and stalled it when it was next needed

A tester of the core found it, on real processes.

**How it showed.** One tenant's timers kept execution 95% busy. A node that was paused for 12 s was still behind 90 s later, and had fetched no snapshot. When another node crashed, no call was answered for 5 to 9 s.

**Cause.** A node fetched a snapshot only if that was 20 s ahead, or if it was starved of blocks. Otherwise it replayed. But rounds stretch to the speed of execution (M4), so a full subnet goes on as fast as a node can replay.

**Fix.** It has three parts.

1. *Fetch by the cost of the replay (J3).* A snapshot that f + 1 peers offer is fetched if it saves 2 billion gas, or 1 billion while the subnet is stalled. Execution goes on beside it, as before.
   Each round of pieces waits for the blocks that the state worker has in hand, so it is given fewer when they are costly.
2. *Offer the newest state while stalled (J12).* A pin can be 5 s old, and that replay alone kept calls waiting for 6.1 s.
3. *Leave slack (J13).* A download leaves the node about 15 blocks behind, and it serves within 12. More downloads did not close that gap, even with execution stopped for them, since the sources are busy too.
   So its peers rest for an eighth of each block's time while it trails.

**Tests.** They are in `busy_returns::`. `a_busy_subnet_that_needs_a_node_which_was_away_answers_within_5_s` waits 1.7 to 3.2 s. It was seen to fail without the fix (8.5 s), and without part 1 or part 2 alone.
`a_node_that_is_not_needed_serves_steadily_within_20_s` was seen to fail without part 1 or part 3. `a_peer_that_seems_to_trail_for_ever_costs_under_a_sixth_of_the_blocks` measures the cost.
In the tester's script, on release builds and a crowded machine, the wait was 13.8 s without the fix. With it, it was 0.3 to 3.0 s in seven runs of 4, 7 and 13 nodes, and a node that was left alone served after 5 s.

**Cost.** While blocks are over half full and a peer trails, the subnet executes up to 11% fewer of them (176 for 198). One liar, or one slow node, can keep that up, and a node that crashes causes it for 24 blocks.
A node that restarts into a full subnet now fetches a snapshot where it would have replayed, and so must write a checkpoint before it serves (H5). No vote has changed, and no message has a new format.

**Limits.** The replay is judged by gas, so blocks that take much longer than their gas says ([bug 79](bug-79-one-message-waits-for-the-disk.md)) are still replayed. If a download is slower than the replay,
a subnet that needs the node waits for the replay ([bug 29](bug-29-finalizing-waits-for-a-download.md)).
