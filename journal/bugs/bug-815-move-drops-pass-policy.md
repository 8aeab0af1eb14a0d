# Bug 815: a move dropped the pass policy of subnets without modules

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** After a move, a cell that was deployed on the second subnet served a stranger.

**Cause.** The export left out a subnet where the tenant had no module, without looking at its policy.

**Fix.** The file has every subnet that has admitted the tenant, and every such subnet of the new network takes part in the import. One that the file lacks gets the file's first policy, unless it has its own. That also covers files of format 1.

**Test.** `an_import_wants_no_family_on_any_subnet_and_brings_the_pass_policy_to_all`.

**Cost.** An import needs every subnet to answer.

**A detail.** The digest leaves out subnets with nothing but a policy. Otherwise it would differ on a larger network, and from that of old files.
