# Bug 26: one restart at an upgrade's stop left the subnet stuck, and an upgrade finalized heights twice

## The restart

**How it showed.** With four nodes down, one honest node restarted after it had executed the stop's block. The subnet finalized empty blocks for ever,
and never said that it had stopped.

**Cause.** After any start a node signs no header below its peers' round (S6), and the stop's block has no successor to be certified through.

**Fix.** Rule S9: the stop's header goes to the log, and is signed once that is synced. After a restart the node signs that height if the log has this
header or none. The signer's model has the rule, with a liar, any restarts, and nodes that call the upgrade off. It found no second certificate over two
heights (14.6 million states, run once), and finds one if the header is not logged. CI runs it over one height.

**Tests.** In the simulator: `an_upgrades_stop_is_reached_though_four_nodes_are_down_and_one_restarts` and `upgrades::`. One of those asserted that no
node stops if all lose power. It now asserts that all do, and goes on to move the stop as before. In the model: `rule_s9_gives_a_stop_one_certificate…`.

**Cost.** A new kind of record in the log, and one sync at a stop. For that one height, "one header" rests on the disk. A node whose disk is rewound could
sign a second one, if it also executed the block differently.

**Independent attack.** By reading only, no second certificate was found with a wiped, rewound or damaged disk, or a stop that is called off or moved. Rule S9 can sign a height again, after a rewind
or if a new stop falls on a block that was dated ahead and signed already. But the header is the same unless execution differs too.

## Heights above the stop

**How it showed.** The old release went on finalizing above its stop, and the new one finalized other blocks at those heights. None of the first was executed or certified.

**Cause.** Consensus knew nothing of the stop. It could not simply halt there: if the stop's own round is split, its block can be finalized only through a descendant,
and no bound holds on how many it takes.

**Fix.** Rule F3, which rests on the third step of [bug 28](bug-28-later-liar.md). Rounds go on above the stop, but a node answers a finalization there by confirming
the stop's block. So descendants are evidence for that block, and no proof that one of them is final ever exists: with n - f nodes stopped, at most 2f would sign it. Once the stop's block
is final a node casts no more votes, and still serves the proof. A node that restarts without its stop, or with a later one, goes on from the notarized blocks that it has.

The other way was to let the new release continue above the old one's last block. Nodes stop with different last blocks, and the new release would have to read and verify
every older format of the log.

**Tests.** In `upgrades::`: `no_height_is_finalized_that_the_next_release_will_use_again`, `a_stop_that_is_finalized_through_a_distant_descendant_is_still_the_last_final_block`
and `such_a_stop_can_be_called_off_one_node_at_a_time`. The signer's model lets every node confirm ancestors.

**Cost.** A stopped subnet finalizes nothing, so the alert `FinalizationStopped` fires during an upgrade. A node that alone has reached a stop no longer votes, and counts as down.
Releases of versions 5 and 6 still finalize above their stop, which no later release can change. Their folders are taken over as before, since the log is discarded unread.

**Independent attack.** Rule F3 held in three more stories. In `upgrades::`, none or only some of a bare quorum see the stop confirmed, and nodes lose power; and a node is wiped at the stop.
In `crates/consensus`, `confirming::` puts the stop on a skip block in a gap (N8), with and without a power cut. Each then calls the stop off, and the subnet goes on.
