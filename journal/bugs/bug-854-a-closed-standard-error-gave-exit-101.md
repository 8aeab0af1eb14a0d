# Bug 854: `tess call` exited with 101 after its call had run

**Found by** the tester of the clients.

**How it showed.** Standard error was a closed pipe, or a full disk.

**Cause.** `eprintln!` panics if it cannot write.

**Fix.** Remarks and errors are written with `writeln!`, whose error is ignored.

**Test.** `a_closed_standard_error_changes_no_exit_code`.

**Cost, and what else was considered.** Nothing.
