# Bug 4246: version 16 took version 17's export, and the tenant stayed closed

**Found by** a tester.

**How it showed.** The import made cells, and then failed on an unknown kind of part. It could not be abandoned.

**Cause.** Version 17 added a kind of part, and kept the file's format at 4.

**Fix.** Version 18 writes format 5, which both older releases refuse before any change. A test ties the last kind of part to the format's number.

**Test.** `a_new_kind_of_part_needs_a_new_format`.

**Cost.** None. Releases 16 and 17 cannot be changed, so between those two it still happens, until the older network upgrades.
