# Bug 34: requests for outlines could take over the thread that executes

**How it showed.** From a state that was not in memory, one response of outlines took 7,511 reads from the disk, against 584 for a wiped node's. Each peer could
ask for 24 a second, in the same queue as blocks.

**Cause.** A source was paced by the bytes that it sent, and an outline reads a record for every 35 of them.

**Fix.** A response ends after 600 reads, and each read counts for 400 bytes of the asker's rate if that comes to more (rule J5). The first thing asked for is always
answered, which takes at most one path and one outline more. A peer has one request with the state worker at a time, so that is also the most that it can put before a block.

**Test.** The state's `serving::no_request_costs_its_source_many_more_reads_than_a_wiped_nodes_does`.

**Cost.** Outlines of a cold state come up to ten times more slowly. A liar can still cause 15,000 reads a second, as a wiped node does, and can scatter them.

**Independent attack.** By reading only. The limit of 600 reads is looked at between wants, so one response can pass it by one outline and the way to it, and the asker is charged for those too. Nothing was found.
