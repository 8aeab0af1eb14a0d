# Bug 134: a node that gets too few shares in time never asks for a certificate

**Open.** An independent reader found it in the simulator, while measuring the memory that [bug 11](bug-11-memory-at-start.md)'s fix takes.

**How it shows.** Of four nodes, a liar keeps its header shares from one. A third node's shares come over 48 heights late, though its votes and blocks are on time. The subnet goes on at full speed, but the first node gets no certificate.
It writes no checkpoint and frees no batch, so its memory grows by the size of every call for as long as that lasts: 13 MB in 150 s, at 80 KB of calls a second.

**Cause.** Shares count only for the last 48 heights (rule H1). A node asks its peers for a whole certificate when its newest header has waited, and each block that it executes begins that wait again.

**Limits.** It needs a subnet that never pauses, and a network that delays an honest node's shares alone. When that node was dead, slow to execute, or 4 or 20 s late with all its messages, the first node kept getting certificates, and its memory did not grow.

**Test.** `cold_states::a_node_that_gets_too_few_shares_in_time_still_frees_its_batches` is expected to fail.

**A fix is left to try**, and has not been built. A node that has signed many heights without a certificate would ask for that of a recent one, however busy it is.
