# Bug 276: a library can drop a conversion unseen

This is open.

**How it shows.** A library's second release turns pounds into pence, in the same `u64`, and its third deletes that conversion. A cell that goes from the first to the third is upgraded without it, and reads 5 pounds as 5 pence.

**Cause.** [`conversions.lock`](bug-257-conversions-were-lost.md) is checked only for the crate that is being built. Neither the cell's crate nor the network has seen the second release, and the types are the same in all three.

**What to try.** Check the lock of each library whose items the module uses, which its marker in the module shows. That needs the library to have a lock, which it gets only from `tess build`. So the macros may have to check it as the library compiles.

**Test.** `known_bug_276_a_cell_is_not_built_on_a_library_that_has_dropped_a_conversion` is expected to fail.
