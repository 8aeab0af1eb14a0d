# Bug 290: a node with slow checkpoints never caught up with a full subnet

**How it showed.** Once [pieces no longer waited for their sources' blocks](../concurrent-versions.md), `a_node_with_a_slow_disk_comes_back_to_a_busy_subnet` failed. The node had its snapshot in a quarter
of a second, which left it 50 blocks behind, and it was still 48 behind after 17 s. The slower download had happened to last until the next pin.

**Cause.** A subnet leaves slack only for a peer that is under 32 heights behind (J13), and anyone further back should fetch a snapshot (J3). But a node did not fetch one while a checkpoint held its execution,
and this node was always writing one. That exception is right for a node that is stopped, whose memory is full. A node that is only slowed, and has been left behind, already executes at full speed.

**Fix.** Only a stopped node does without the snapshot. The test is unchanged.
