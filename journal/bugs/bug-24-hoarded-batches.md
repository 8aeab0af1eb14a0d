# Bug 24: while nothing was finalized, memory and the log grew by 450 MiB an hour (partly open)

**How it showed.** Two nodes were down, and four liars voted only for empty blocks. At each of their turns they made a full block, which every
honest node voted for and which lost. After 20 minutes each node held 199 MiB, and a restart freed nothing.

With that mended, empty blocks still added 2.5 MB an hour, since rounds went on.

**Cause.** Rule M3 bounds the payloads of one chain. But a vote pins and logs its batches even if its block loses. And each round left a block, a notarization and some marks, none of which
could go before a block was final.

**Fix, for batches.** A node has no room (M4) while its log holds over 64 MiB of batches above the finalized height. The count is rebuilt from the log at a start.

**Why the rounds cannot pause.** A node that has started needs three new rounds before it may vote to finalize (S7), and must get them within 5 s however often it has crashed before (P7). A liar
can say that it has started as often as it likes. So heights must grow, and only the space that they take can be saved.

**Fix, for blocks.** Rule N8. After 320 unfinalized rounds, nodes vote only for skip blocks. These follow from their parents, so the tree, the log and the messages leave them out (`gaps.rs`),
and whoever needs them builds them again. The newest mark and notarization go to a second log of 8 KiB segments, which is pruned as it is written. The signer's rules are as they were,
and each vote still waits for its mark and for the notarization that it rests on. No record of the main log rests on a transient one.

Makers still take turns, to choose among notarized parents. If every node took the lowest hash, liars could keep two branches alive by showing one late, and no round would be finalized.

**Fix, for the end of an outage.** After seven hours the first call waited 10.5 s. Of that, 8 s went to executing 65,000 skip blocks, sixteen to each trip to the state worker, and most of the rest to rate limits.
A skip block now changes nothing in the state but the row that holds the last block, so a node executes only the last of a series, and comes to the same root (rule H8). It still executes the newest 256 heights one by one,
so that all nodes sign the same ones, and also an upgrade's stop and any block whose state it must pin. A peer is no longer charged for skip blocks that raise the tip (C2).

**Tests.** In the simulator: `unfinalized::a_subnet_answers_within_5_s_after_seven_hours_of_an_outage`, `so_it_does_after_eighteen_hours`, `nodes_that_pass_over_different_skip_blocks_come_to_the_same_state`, `hoarding::` (65 MiB after 20 minutes), `the_log_stops_growing_while_nothing_is_finalized`, and in `unfinalized::` two hours of an outage, and outages
with power cuts, wipes, old disks, rival branches and a finalization that is not certified. `a_gap_in_a_chain_is_filled_only_with_skip_blocks_and_only_if_it_is_short` tries false gaps.
No seed has so long an outage, so 250 were run with one that begins after two rounds and keeps two blocks. All passed, and 90 of them filled a gap.

**Cost.** None while blocks are being finalized. The log has a new kind of record and files named `transient-*`, and a chain may have gaps, so both formats change. After an outage the first final block is
a skip block, so new calls wait one more round. A skip block used to move due timers and held messages to their inboxes. The next block now does, so the rules of execution change.

**Limits.** One notarization stays for each 8,192 heights, which is under 2 KB an hour. Without those, a peer could name a gap of any length, which takes a hash for each height to refute.
When the outage ends, every block is still built and hashed, which takes about 800 bytes and 7 µs a node in a debug build. The simulator charges nothing for that. It answers the first call after 2.7 s for
seven hours of outage, 4.3 s for 22 hours, and 5.5 s for 43 hours. Adding the processor's time, **5 s holds for about 15 hours**, where it held for two. That sum was calculated: no real node has had such an outage.
Longer ones break P7, so `unfinalized::a_subnet_answers_within_5_s_after_eight_days_of_an_outage` is expected to fail. A start during an outage also builds each block once.
Only a skip block whose hash follows from its base and its height in one step would end that. The tree, the history, the ledger and the signer's proofs would all have to keep gaps for good, and that has not been built.
A node without room still joins f + 1 votes (N5). So liars who use up the honest nodes' room one at a time can make one node hold 64 MiB for each of them.

**Independent attack.** It found five faults, each now mended. Each failed a test or a seed first. None could fork a chain or make a node sign twice.

- *A stall.* If a node learned in one moment that a round and the outage had ended, the notarization went to the transient log and its next mark to the main one, which is synced first. After a power cut between the two,
  it could not vote in the round that the others were in, and a bare quorum stopped. Marks now stay transient while the tip is (`a_power_cut_between_the_two_logs_leaves_no_mark_without_its_notarization`).
- *A stall for good.* Rule J1 serves the blocks of the log, and no log has the skip blocks. Nodes that had gone on from a snapshot, and lost it in a power cut, could never execute up to it, and none voted. Seed 8800145 showed
  it, the one failure among 600 with an outage after two rounds. A node now builds the skip blocks below a gap from the nearest blocks that it or a peer has, at a rate for each peer
  (`a_gap_of_skip_blocks_that_no_log_holds_is_filled`, a test of the ledger alone).
- *A crash at every start.* If damage took the record of the last made block, that block came back from the transient log, was let go like a skip block, and could not be built again
  (`a_node_that_loses_the_record_of_the_last_made_block_ends_the_outage_too`).
- *Rounds without a pause.* A skip block is dated like its parent, so M1 opened each round of an outage at once: 1,850 a minute in place of 150, all of which had to be executed afterwards
  (`the_rounds_of_an_outage_do_not_follow_each_other_at_once`).
- *A log that still grew.* A slow disk is measured by logging the mark again each second (T4), which added 230 KB an hour while no round ended. Copies past the sixteenth now go to the transient log,
  and are pruned (`a_slow_disk_does_not_fill_its_log_while_no_round_ends`).

A liar that shows each node another branch held an outage for two rounds at most, in 64 tries (`a_liar_cannot_keep_two_branches_of_an_outage_alive`). The work for false gaps, and backups and upgrades, were only read.

A second reader attacked those repairs by running them. Sixty outages were ended amid eight power cuts or wipes each, with slow checkpoints (`the_end_of_an_outage_outlasts_power_cuts_at_any_moment` plays five). One failed, as the first item below tells, and all pass now.
A skip block that the ledger builds is taken only if a final block names its hash, so it cannot fork. But building them had five faults, each now mended, and each with a test that failed first.

- *A gap took too long.* Peers that held its skip blocks served them like any others, 512 a second, so a node that the subnet needed had yet to cross 10,000 after 5 s. They now add a few from far down the series,
  and the node builds the rest (`a_long_series_that_a_peer_holds_takes_only_a_few_answers`).
- *Liars held up the thread that votes.* Any node in a download has a gap. Four false answers made it try 32 bases, which took 3.1 s, and they could be sent again once paid for. An answer now gets one failed try, of a base with
  no more opinions than the subnet has nodes, and nothing is kept until the hash matches. The same four take 0.14 s, once in 1.6 s at most (`one_false_answer_costs_one_series_of_skip_blocks_beside_the_nodes_own`).
- *So did honest peers.* Each that had pruned the gap made the node try its own blocks again: 0.6 s for twelve answers, and now 11 ms (`peers_that_have_pruned_the_gap_do_not_each_make_a_node_try_its_own_blocks`).
- *A gap that was never filled.* Only the nearest four bases were tried, and a dead branch could hide the true one. All now take turns (`the_true_base_is_found_below_a_dead_branch`).
- *One short chain built a whole outage,* if its quorum named a height far above its blocks. It is now dropped (`a_chain_that_stops_far_below_its_quorum_builds_no_skip_blocks`).

A third reader attacked rule H8, and found nothing. With outages that begin after two rounds, and series that are passed over two heights below the newest, 120 seeds and 230 ordeals passed, in which nodes took some 11,000 such steps.
`an_upgrades_stop_among_skip_blocks_is_not_passed_over` puts a stop at the first skip block of a series and at the 1,500th, also amid power cuts. That reader only read the five repairs above for ways to make a node build blocks without paying, and saw none.
