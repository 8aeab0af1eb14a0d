# Bug 2280: a restart made a node doubt headers of which it had been freed

**Found by** a search of 10,000 new seeds. In 150404548, 150408591 and 150409675 a subnet of four, with three sound nodes running, certified nothing for good.

**How it showed.** One node had signed wrong headers, executed the blocks again, been freed by its peers' denials, and gone on signing. Then the subnet restarted from checkpoints
below those headers. One peer was down and another wiped.

**Cause.** Being freed was kept only in memory, while the wrong headers stayed in the log. The replay contradicted them again. No node had a later certificate after the restart,
and a wiped node denies nothing, so the node got one denial where it needs two. The check of replays, the fix of [bug 700](bug-700-replay-reverses-a-call.md), caused it.

**Fix.** A replay that comes to a header which the node has signed is free of its own lower headers. A node signs nothing while it is contradicted, so that header is the record that it was freed.
If a wrong replay instead rejoins the signed states, all that follows is as it was, just as when it comes to a certificate. A contradicted certificate still binds.

**Not chosen.** Logging the right header over the wrong one: the node may have denied that very header to a peer, and would then hold it as signed. A new kind of log record would
also cover a node that restarts between being freed and signing again. That one needs its f + 1 denials again, as it would have a moment earlier.

**Cost.** One lookup for each block.

**Test.** `a_node_that_was_freed_of_wrong_headers_is_still_free_after_a_restart` fails without the fix, with all three nodes behind.
