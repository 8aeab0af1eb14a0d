# Bug 770: a release that was staged beside a link was never seen

**Found by** the tester of epochs, with `bin/tess` as a symbolic link to the program.

**Cause.** "Beside the running program" came from `current_exe`, which follows links.

**Fix.** The node looks beside the name that the kernel was given (`AT_EXECFN`), and then beside the file. `argv[0]` would not do, since a caller may put anything there.
Using only the first folder would have stranded a node that has already switched to a release in the second.

**Test.** `a_release_is_seen_beside_the_link_by_which_the_node_was_started`. **Cost.** One more folder is listed each second.
