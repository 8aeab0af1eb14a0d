# Bug 4803: subnets of versions 19 and 20 could not realign

**Found** by a tester, who kept an older release's chain beside an upgraded subnet. `tess realign` said for ever that it had no proof of the peer's answer.

**Cause.** A stream's head gained a field at its end, which suits its own row. But an answer holds a head in its middle, so neither version could decode the other's. We had played those steps just before that change.

**Fix.** An answer spells out the fields that it had. Nothing read the new one from it.

**Test.** `an_answer_has_the_bytes_that_it_had_in_version_19`.

**Cost.** None.
