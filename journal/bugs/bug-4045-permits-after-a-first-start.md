# Bug 4045: the steps for Kubernetes never began a network

**Who found it.** A tester who followed the manual word for word. Pods start without their permits, get them, and restart. Each used its permit up, three of four went on waiting as empty nodes, and `tess begin` failed.

**Cause.** A permit replaced the mark `joining` only on a disk without a log. Nodes that hear each other write a log even while they join, since all but the first maker sync a mark to measure their disks. The test of these steps had one node, which writes none.

**Fix.** A permit replaces that mark whatever the disk holds. That gives a founder nothing new: it still waits until every member has answered and none has more, and for a governor's word unless it has a block. Nodes that are stuck need only a restart on this release.

**Cost.** None.

**Test.** `nodes_that_have_run_together_without_their_permits_found_the_subnet_once_they_have_them`.
