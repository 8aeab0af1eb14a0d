# Bug 382: a resharing overwrote an added subnet's founders

**Cause.** The fix for [bug 380](bug-380-newcomer-of-an-added-subnet.md) had `tess reshare` keep each added subnet that it had read. That could overwrite the founders' keys with later members'. A replay checks the first epoch's batches with those keys, and so left out a leaver's.

**Fix** (d73643b0). What is kept already stays.

**Test.** `an_added_subnets_founders_are_not_overwritten_by_later_members`.
