# Bug 4027: one failed read let `tess` take a pending call's nonce

**Found by** a tester, who injected `EIO` after a restore. The pending call could then never run.

**Cause.** Any error in reading a pending call, or the note of its acceptance, counted as no such call.

**Fix.** Only a missing file is absence. Other errors, and a damaged note, end the command before it signs, and name the file.

**Test.** `a_pending_call_or_its_note_that_cannot_be_read_is_not_taken_for_absent`.

**Cost.** None.
