# Bug 1001: one bad bit in a shared module cache got a wrong reply certified

**Who found it.** The tester of the core.

**How it showed.** Four nodes on one machine shared a `module_cache`, as `tess up` has them do. One bit of a file in it changed while they ran. All certified a wrong reply, and none logged an error.

**Cause.** A node checked the hash of a copy of the file, and then mapped the file itself. What was paged in later was never checked.

**Fix.** A node runs the copy that it has checked. Modules then keep no file open, so [bug 164](bug-164-modules-use-up-files.md)'s reserve of files is gone, and a node with a low limit uses its cache too.
A folder for each node would have kept the fault to one node, but that node would still run unchecked machine code.

**Test.** `code_that_is_loaded_does_not_change_with_its_file`, for code that was just compiled and code that was found in the cache.

**Cost.** Each node holds its resident modules' machine code in its own memory, which the nodes of one machine used to share and the kernel could page out. The bound on resident modules limits it. We did not measure it.
