# Bug 1056: a subnet never served if its `stop_at` fell on an epoch's last block

**How it showed.** The tester of epochs activated a resharing just before the stop. After the upgrade by hand, the nodes finalized blocks and certified none.

**Cause.** The next epoch's first block follows from the last, and so has the old version. The old release had stopped before it, and the new one executed only its own version's blocks.

**Fix.** A release also executes that one block of its newest epoch. It is empty, and after such a stop it was never certified.

**Test.** `directory::tests::of_an_older_versions_blocks_only_the_first_of_the_newest_epoch_is_executed`.

**Cost.** None.

**Considered.** Giving that block the running version would change its hash, and a node could then not follow a chain on which the older release had built it.
