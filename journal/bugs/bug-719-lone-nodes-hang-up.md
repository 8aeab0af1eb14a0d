# Bug 719: a busy stream made honest lone nodes hang up on each other

**Who found it.** The tester who recorded clients' requests, on two real subnets of one node.

**How it showed.** They called each other 60 times a second, and each closed the other's link as far over its budget.

**Cause.** The budget for a node of another subnet allowed for the requests of one turn as maker in 13. A lone node has every turn.

**Fix (rule `streams.bounds`).** A subnet of under four nodes has as much in all as one of 13, shared among its nodes.

**Test.** `a_busy_stream_closes_no_link_between_honest_lone_nodes` is no longer expected to fail.

**Cost.** Such a subnet tolerates no liar, but one there can cause up to 26 ms of reading a second, where it was 2.
