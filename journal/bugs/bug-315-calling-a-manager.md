# Bug 315: a manager had always "just been upgraded"

**How it showed.** `tess call 0.1.0` said "cell 0.1.0 has just been upgraded; try again", every time.

**Cause.** A manager is built in, and its row names a module of zeros. `tess` took any missing module for one that an upgrade had replaced.

**Fix.** It says that the cell is the tenant's manager and has no interface, and points to `tess cells`. `--hex` still calls it.

**Test.** `tess`'s `a_wrong_key_and_a_call_to_a_manager_are_named_as_such`.
