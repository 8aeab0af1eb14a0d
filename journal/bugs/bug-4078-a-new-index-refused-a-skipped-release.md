# Bug 4078: a new index made a cell that had skipped a release refuse its upgrade

**Found by** a tester.

**How it showed.** One release had an `#[upgrade]` conversion that wrote a map, and the next gave that map an index. A cell that lacked both was told that the conversion "gives another result".

**Cause.** Replicas compare the writes of the kept conversion with those of its new copy. The copy deleted the index's state, which was absent, and that counted as a write.

**Fix.** To delete an absent row is no effect, and the rows of the new module's indexes are left out of the comparison. Only to stop that deletion would have left the reverse case, in which the kept conversion updates an index that the new module drops.

**Test.** `a_cell_skips_a_release_whose_conversion_writes_a_map_that_gains_or_loses_an_index`.

**Cost.** None was measured. It is one lookup for each key that a compared conversion writes.
