# Bug 24: while nothing was finalized, memory and the log grew by 450 MiB an hour

**How it showed.** Two nodes were down, and four liars voted only for empty blocks. At each of their turns they made a full block, which every
honest node voted for and which lost. After 20 minutes each node held 199 MiB, and a restart freed nothing.

**Cause.** Rule M3 bounds the payloads of one chain. But a vote pins and logs its batches even if its block loses.

**Fix.** A node has no room (M4) while its log holds over 64 MiB of batches above the finalized height. The count is rebuilt from the log at a start.
Empty blocks keep the rounds going, and the next finalization makes room again.

**Tests.** `hoarding::` in the simulator: 65 MiB after 20 minutes. `nor_by_nodes_that_keep_restarting` is new.

**Cost.** None while blocks are being finalized.

**Limits.** A node without room still joins f + 1 votes (N5). So liars who use up the honest nodes' room one at a time can make one node hold 64 MiB
for each of them. And empty blocks still add up, by under three a second, which is a few megabytes of log an hour. That cannot be bounded while
a returning quorum must finalize within seconds: only another round can show that it has returned.

**Independent attack.** The remainder is **open**: with one liar and one node down of four, the log grew by 206 KB in five minutes.
`the_log_stops_growing_while_nothing_is_finalized` is expected to fail. The bound on batches was checked only by reading and by its own tests.
