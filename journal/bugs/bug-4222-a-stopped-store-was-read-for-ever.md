# Bug 4222: two bridges read a stopped one's store again for every call

**Found by** a tester. With 150,000 answers in it, the median call took 5 s.

**Cause.** A bridge keeps its summary while the file's time stands, and reading the store changes that time. So each reader outdated the other.

**Fix.** A reader puts the time back before it gives up the readers' lock. One that sees another time looks again under that lock. A bridge now always opens its own store under it, so that no reader can undo its change.

**Rejected.** Opening it only to read: a store that was not closed needs a repair, and an older one a conversion.

**Test.** `one_bridges_reading_of_a_stopped_store_does_not_outdate_anothers`.

**What is left.** Only a file's owner can set its time, so bridges that run as different users still outdate each other.
