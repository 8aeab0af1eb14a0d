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
`a_node_that_is_not_needed_serves_steadily_within_20_s` was seen to fail without part 1 or part 3, and has since been [made stricter](changed-tests.md): the node must serve within 10 s, and steadily from 12 s.
`a_peer_that_seems_to_trail_for_ever_costs_under_a_sixth_of_the_blocks` measures the cost.
In the tester's script, on release builds and a crowded machine, the wait was 13.8 s without the fix. With it, it was 0.3 to 3.0 s in seven runs of 4, 7 and 13 nodes, and a node that was left alone served after 5 s.

**Cost.** While blocks are over half full and a peer trails, the subnet executes up to 11% fewer of them (176 for 198). One liar, or one slow node, can keep that up, and a node that crashes causes it for 24 blocks.
A node that restarts into a full subnet now fetches a snapshot where it would have replayed, and so must write a checkpoint before it serves (H5). No vote has changed, and no message has a new format.

**Limits.** The replay is judged by gas, so blocks that take much longer than their gas says ([bug 79](bug-79-one-message-waits-for-the-disk.md)) are still replayed. If a download is slower than the replay,
a subnet that needs the node waits for the replay ([bug 29](bug-29-finalizing-waits-for-a-download.md)).

**Independent attack.** A tester who did not write the fix made 52 runs on real processes, against it and those of bugs 161 and 166. None showed a lost call, a double call or a wrong answer. The first case now waits 0.4 s, and a returning node serves within about 4 s.
Upgrade stops during an absence, power cuts just after a snapshot, liars and overload gave no new stall. One power cut of all nodes took 5.5 s on a very crowded machine; side by side afterwards, it took 0.5 to 1.9 s with the fix and 1.7 to 5.5 s without.
That tester did not try 13 real nodes, or a liar that claims to trail. Three cases still fail, as they did before the fix.

**What is left.** Each case has an expected failure in `busy_returns::`, with controls that pass. Each costs only time. None of the fixes below has been tried.

1. *A node with a slow disk stays behind for good.* Its syncs took 0.7 s, and after one pause it stayed 12 to 23 blocks behind for the minute that it was watched. When it was then needed, calls waited 5.5 and 4.1 s, mostly for its disk. With syncs of up to 0.5 s it served within 5 s.
   - *Test:* `a_node_with_a_slow_disk_comes_back_to_a_busy_subnet`, in which it stays about 16 blocks behind. It comes back if only its log is slow, and not its checkpoints, or if the same load comes in fewer blocks. In the simulator it falls behind even without the pause, which a real node did not.
   - *Likely cause:* its long checkpoints keep it slowed (H6), so it executes each block only once that is 1.5 s old. At over 8 blocks a second, that is more than the 12 heights within which it serves (H5). J13 cannot help a node that waits on purpose, and J3's new rule is off while it is held.
   - *To try:* have `Ledger::is_left_behind` also excuse a node that is about 8 heights behind. That lengthens its replay after a power cut ([bug 92](bug-92-long-replays.md)).
2. *A needed node keeps calls waiting if the busy tenant also writes.* At 4 MB of rows a second and after pauses of 12 to 18 s, they waited 4.7 to 7.2 s (6.4 and 7.3 s before the fix). Left alone, the node served after about 15 s, where the target is 10. In a like simulated run it had not served after 30 s.
   - *Test:* `a_subnet_whose_busy_tenant_also_writes_answers_within_5_s_of_needing_a_node` waits 9.6 s. With the same gas and no writes the wait is at most 3.2 s, and with more writes and little gas 1.1 s. So this is not bug 29: the node has missed 40 MB, which its link carries in under a second.
   - *Likely cause:* on real processes the pieces came at 8 to 30 MB a second, where J12 allows 120. By the tester's reading, the window of `PieceFetcher::places` opens only as fast as answers come, and each round of pieces waits for a block of a replay that cannot win.
     The node also settles on a pin (J4) before its peers offer their newest state, and so has more to do afterwards.
   - *To try:* while the subnet is stalled, open the window at once, turn to the newest state though settled, and stop a replay that would take over a few seconds. The last must not let liars hold up execution (J3).
3. *A wiped node is slow to fetch from busy peers.* With 360 MB of state, it did not serve within 50 and 55 s under full execution, against 34 s in an idle subnet. The target is 30 s.
   - *Test:* `a_wiped_node_of_a_busy_subnet_serves_within_30_s` has 69 of 200 MB by then. If the subnet is idle, it serves after 17 s. This is not bug 29 either, since nobody waits for the node, and its link is nearly idle.
   - *Likely cause:* the node executes nothing, so the delay is at its sources, whose state workers serve pieces only between blocks. That has not been measured.
   - *To try:* keep more than three requests open at a source that answers slowly (J5), or serve pins beside execution. Even an idle subnet of four sends only about 12 MB a second, so a much larger state misses the target until J5's rates are raised.
