# Running cells side by side

## The problem

One thread ran every cell, at 9 to 12 µs and 26,500 gas a call. A block's gas thus held 5,600 calls, and the line One show needs 150,000 a second.

## The options

| | Verdict |
|---|---|
| Fixed shards with tries of their own | Not built. A shard's part of a quota refuses a tenant that is below it, keys or proofs change, and the migration copies the whole state. |
| Groups read the last version under a table of their changes | Not built. One writer would make every write again, which [leaves two thirds serial](calls-by-cell.md). A new key would also have no depth to charge for. |
| Accept serially; plan, run and merge in every wave; commit on another thread, beside the next block | The starting design; not built. It needs buckets that never hold two cells' keys, queues under each cell's prefix, a migration of both, and every rule of waiting and pacing rewritten for groups. Accepting and delivering would stay serial. |
| **Split once a block, by ranges of one tenant's cells** | Chosen. |

## Why it is small

- **A group is a `BlockContext`,** with a fork of the state and a copy of one account. So it runs the code that a whole block runs: the fair pass, nonces, the scheduler and the runner. No rule is written twice.
- **It may give up.** Whatever involves another cell's place in a line, another tenant, or the last of a quota is undone and left to the serial code, which has not changed. Quotas are exact because a grant only ever says yes.
- **Ranges, and not lists.** A buy wakes a section that no call named. With ranges it has a group already, so the groups deliver their own mail, and nothing is planned again between waves.
- **One tenant at a time.** A wide turn is then one more turn in the scheduler, and the sharing of gas between tenants stays as it was. The cost is that many small tenants gain nothing.
- **A wave counts as its costliest group.** The design multiplied a block's gas by the width, and then needed a cap for each cell, and checkpoints, flow control and admission scaled too. Gas that stands for time needs none of that,
  and a load that cannot be spread gets no more of a block than before. The cost is that a tenant's gas is no longer the sum of its cells'.
- The trie's shape and all rows are as they were, so there is no migration. At width 1 nothing is split.

Hashing and freeing run on the same threads after the block, and not beside the next one. A block's root is what its replies wait for, so that also shortens the wait.
