# Bug 2043: a scheduled backup failed once its file's members had all left

**Found by** the tester of the operator's tools. Four members were replaced in turn, and the first newcomer ran the manual's `tess backup` in its node's folder after each change. The last run said that too few nodes serve, and `tess status` there said 0 of 4. All four served.

**Cause.** `tess` knew the members of the network file, and those that earlier commands had noted. A backup notes none. The node's key folder, right beside that file, had the present ones all along.

**Fix.** Every command also takes the certified changes of epoch from a key folder in its directory. Having `backup` write notes would not do for a folder such as `/etc/tess`, which it may not write to.

**Test.** `a_backup_in_a_nodes_folder_asks_the_members_that_the_node_knows`.

**What is left.** A folder without a node, in which only backups run, still needs a new network file before the last member that it lists leaves ([bug 1940](bug-1940-added-subnet-without-founders.md)).
