# Bug 26: one restart at an upgrade's stop left the subnet stuck

The restart is fixed. That an upgrade uses heights again is **open**.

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

## Still open: heights above the stop

The old release goes on finalizing above its stop, and the new one finalizes other blocks at those heights. None of the first is executed or certified,
so no client sees one. `upgrades::no_height_is_finalized_that_the_next_release_will_use_again` is expected to fail. Two designs were worked through, and neither built:

- *Finalize nothing above the stop.* If the stop's own round is split, its block can be finalized only through a descendant, and no bound holds on how many it takes.
- *Let the new release begin above them.* Nodes stop with different last heights, so it would have to skip a fixed, large number. The ledger, the state's
  versions and catching up all take heights to be consecutive.

**Independent attack.** By reading only, no second certificate was found with a wiped, rewound or damaged disk, or a stop that is called off or moved. Rule S9 can sign a height again, after a rewind
or if a new stop falls on a block that was dated ahead and signed already. But the header is the same unless execution differs too.
