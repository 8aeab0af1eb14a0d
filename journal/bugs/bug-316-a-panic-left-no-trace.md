# Bug 316: a panic behind a forward left no trace

**How it showed.** A new user forwarded to a cell that panicked. The caller got only `Trapped`, and both logs were empty, though the guide promised the file, line and message.

**Cause.** The ABI gives an answer handler one byte for a failure. A failure was logged only if nobody waited for it, and here a cell did.

**Fix (rule I2).** A trap or want of gas that is answered to a cell becomes a line in the log of the cell that failed. The caller's log would show one tenant's text as another's. Giving the text to the handler would change the ABI.

**Test.** Execution's `a_panic_that_is_answered_to_a_cell_is_in_the_log_of_the_cell_that_panicked`.

**Cost.** One row for each such failure, among the cell's 64 lines.
