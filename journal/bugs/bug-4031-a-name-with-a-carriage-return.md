# Bug 4031: a name with a trailing CR got a second cell

**Found by** a tester, with a script that had CRLF line endings.

**How it showed.** `tess deploy --name shop` created an empty second cell where an upgrade was meant, and exited with 0.

**Cause.** Any bytes made a name.

**Fix.** `tess deploy`, `tess family` and their proposals create nothing under a name that has a control character, or that begins or ends with a character which cannot be seen. Cells that have such names already can still be named. Trimming the name instead would hide those cells.

**Test.** `a_name_that_looks_like_another_creates_no_cell_and_no_family`.

**Cost.** None. Names that differ only in their Unicode normal form are still different names.
