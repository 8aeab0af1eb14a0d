# One trie, one kind of proof

**Current.**

**The problem.** Three things leave a subnet and have to be believed: replies, reads and messages for other subnets.
Replies must also outlast a restart by a minute, and reach a node that catches up from a snapshot.

**The options**, compared on paper before any code; only the last was built.

- *A tree of outcomes for each height*, beside the state, with its root in the header. It is the cheapest to hash. But the
  outcomes then need their own storage, their own place in a checkpoint, their own transfer, and a second kind of proof
  in every client.
- *One row of the trie for each outcome.* No new machinery, but one more write for every call, at about 3 µs.
- *Chunks of about 1 KiB in the trie*, keyed by height. One write for some fifteen outcomes, and no new machinery. A reply
  shows its neighbours too, which is harmless, since all state can be read.

Streams took the same shape: one row for each block's messages to a subnet, not one for each message.

**What it bought.** The TypeScript client needs one verifier. Outcomes came through snapshots and power cuts with no code of
their own. The driver learns what became of bots' calls by reading the range of outcomes like any other.

**What it costs.** Ninety seconds of outcomes sit in the state, some tens of megabytes at the launch rate, and are written in
checkpoints. A restart reads them all, to rebuild its index from call to chunk.

**A trap that we saw coming.** If outcomes aged by block time, the first block after a long outage would prune those that
no client had yet been able to fetch. They age by a clock that each block advances by two seconds at most.
