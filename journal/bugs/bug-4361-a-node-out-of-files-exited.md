# Bug 4361: a node that could open no file for a moment exited

**How it showed.** We found it while fixing [bug 4041](bug-4041-idle-connections-took-the-stores-files.md). A budget keeps a node's own ports from taking its files, but the whole machine can run out too. A checkpoint or the log then failed as if the disk had.

**The fix.** A data folder waits for a free file for up to five minutes, and says so. To the replica that is a slow disk, which it already bears.

**The test** is `a_node_that_can_open_no_file_for_a_while_waits_and_goes_on`, which lowers a running node's limit to three. It costs a call nothing.

**Not covered.** A handover's files in the key folder are opened without such a wait.
