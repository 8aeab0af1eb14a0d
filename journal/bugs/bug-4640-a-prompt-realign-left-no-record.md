# Bug 4640: a prompt `realign` left no record of the restore

**Found** by a tester of version 19's upgrades. 13 nodes were restored, and `tess realign` was run as soon as they served. In 4 of 15 tries the state recorded no fork. After an upgrade, a lost chain's disk then deleted its old files. Bridges go by that record too.

**Cause.** The fork was written at the (f + 1)th maker that doubted. `end_restore` could come first, and from then on all makers vouch.

**Fix.** `end_restore` writes the fork itself if the suspicion had not become certain. It spans from the suspicion's first block, which the tally now keeps, to the present one.
Making `end_restore` wait for the makers was rejected, since lagging survivors and liars decide how long that takes, and the operator has said what happened.

**Test.** `a_restore_leaves_one_record_however_soon_it_is_ended`.

**Cost.** A `realign` in the second after a mere restart now counts as a restore, so bridges that were stopped then ask for their owner's word.
