# Bug 161: a node whose disk hung kept every later batch in memory, and said that it was serving

A tester of the core found it, on real processes.

**How it showed.** One node's `fdatasync` stopped returning, under 600 calls of 16 KB a second. Its memory grew by 11 MiB a second, to 1.4 GB in two minutes, with a budget of 64 MiB.
All the while its phase was `serving`, `/readyz` succeeded, and it logged nothing.

**Cause.** The replica bounds its jobs for every worker but the log's. A node needs no sync to follow the chain, execute it or sign headers, so it went on handing each block's batches to a worker that never took them.

**Fix (rule H11).** The replica counts the bytes that it has handed to the log worker, which reports what it has written. Past the memory budget, or 64 MiB if that is more, the node takes nothing from its peers but questions.
To stop executing would not have been enough, since votes, blocks and the spool of J10 go through the same worker. The node is then like one that is cut off, and comes back in the same way. That depends on its disk alone,
so a slow disk is never stopped for good. It does not serve meanwhile, nor once a sync has lasted 20 s, or longer on a slow subnet. Either way it logs a warning.

**Tests.** They are in `hung_disks::`, with the limit lowered to 6 MiB. `a_node_whose_disk_hangs_takes_on_no_more_and_comes_back_with_its_disk` held 72 MB without the fix, and
`nor_does_it_say_that_it_is_serving_in_a_quiet_subnet` was seen to fail too. `a_node_that_is_at_that_limit_makes_up_the_quorum_once_its_disk_has_caught_up` shows that the limit adds no stall.
In the tester's script, on a release build, the node now logs its warning, fails `/readyz`, and stays under 170 MiB for the two minutes.

**Cost.** None while the disk keeps up. A node whose disk has been that far behind must fetch what it missed. It signs no new header meanwhile, so if f liars vote but withhold their shares, answers wait for its disk.
Its peers keep the batches of all their pins, as for any node that is behind (J1). They took 240 to 350 MiB in that run, against 150.
No vote or message has changed.

**Independent attack.** A tester who did not write the fix reran the case on real processes. The node stayed under 180 MiB, warned, and failed `/readyz`. With hung or slow disks on one node, on two of seven, on each in turn and on all,
calls were answered within 1.8 s of a quorum's disks being back, or 3.7 s after a power cut. A hung disk during an upgrade's stop or a backup was not tried.
The cost above is real, and new. Among four nodes, one hung disk beside one liar that withheld its shares stopped all answers until the disk returned: for 26 s, twice, against 0.4 s before the fix. That takes f + 1 faults, so the fix stays.
