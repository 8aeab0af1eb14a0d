# Bug 3101: cold rewrites took the cache to 2.7 times its budget

**Found by** [ageing a store](../aged-stores.md) of 5.1 GB with full blocks of cold rewrites. A budget of 420 MiB came to 1,150, and the process kept the memory ([bug 1926](bug-1926-slots-are-never-given-back.md)). No answer was wrong.

**Reproduced** on the state alone: 40 MB of rows, a budget of 4 MiB with its write buffer, and blocks of 100 random rewrites. Checkpoints begin and hold execution as the replica's do, and a part is written only while execution is held.
Each figure is the cache's peak, as a multiple of the budget. The runs are deterministic.

| Rows of 300 bytes | Before | With the fix |
|---|---|---|
| As described | 2.44 | 1.57 |
| With forks | 2.44 | 1.57 |
| With every row prefetched | 2.44 | 1.57 |
| With a sweep of two whole laps at each chance | 2.44 | not run |
| Each bucket has a page of its own | 1.83 | 1.54 |
| Forks, prefetching and four versions held; a part is also written every eighth block | 2.10 | 1.56 |
| The same, with a part after each block | 0.98 | 0.98 |
| All versions are held until no checkpoint is under way | 3.67 | 2.69 |

Rows of 40, 100 and 3,000 bytes gave 1.77, 2.55 and 1.31 before the fix. So two of our three suspects were wrong: forks and the slowed sweep add nothing. It takes a disk that falls behind, and rows of which several buckets share a page.

**Cause.** Rule `flow.checkpoint` went by the bytes of unsaved nodes, as if all saved ones could be evicted. But a saved node leaves memory only with the top of its page or twig, and an unsaved branch cannot leave. So a change also pins
the other buckets of its page, and a stub beside each branch of its path. The version that is being saved pins the old page and path in the same way. This is what memory held at the first row's peak:

| Unsaved nodes | Saved buckets inside pages | Saved branches | Stubs | Index |
|---|---|---|---|---|
| 3,154 KiB | 3,338 | 1,189 | 926 | 2,402 |

The unsaved nodes were at their limit, and the saved ones took 1.7 times as much again.

**Fix.** The state is also full, and short of memory, once the cache is half over its budget, if the unsaved nodes beyond the write buffer take a quarter of the room that the index leaves.

| Option | Verdict |
|---|---|
| Count each pinned node as unsaved | It is exact, but a node needs a count of its unsaved parents, in each seal and release. Not built |
| Count each unsaved byte 2.7 times | The factor depends on the rows, so large ones would be held for nothing. Not built |
| Go by the excess alone | Reservations may take 128 MiB, so a small cache would be held during every checkpoint. Not built |
| An excess of a quarter, with much unsaved | 1.32. Reservations alone could more easily pass it in a small cache |
| **An excess of a half, with much unsaved** | 1.57. Chosen, since it changes the fewest runs |

**Its cost.** Checkpoints are smaller while the disk is behind. Execution waited for 20 parts in place of 17, and with a part every eighth block for 6 in place of none. So a slow disk meets [bug 1901](bug-1901-a-bare-quorum-waits-for-a-checkpoint.md) sooner.
Nothing changes while the cache is under one and a half budgets.

## The rest of it

With that fix, a real store of 10 GB still took 1.55 times its budget of 820 MiB while it was aged. On 13 machines, where versions wait for certificates, 256 MiB came to 706. There were two causes.

- **A saved branch could not be evicted while another version shared one of its children.** A copied path shares a child at every level, so each held version kept the old page and path of every change: the table's last row.
  That rule dates from the old layout, in which the cleaner could have moved only one of two nodes for a record. Addresses no longer change, so the rule is gone. The shared child simply stays with its other holder.
- **Half a budget is far too much in a large cache.** It was meant to leave room for reservations, which are at most 128 MiB. Execution is now held at 128 MiB and a sixteenth, if that is less. The unsaved nodes in the write buffer count towards the quarter too, since they pin as much.

| The cache's peak, in budgets | Before | After |
|---|---|---|
| The test, with all versions held during each checkpoint | 2.69 | 1.56 |
| One node that is being aged: 10 GB and 820 MiB before, 12.5 GB and 1 GiB after | 1.55 | 1.09 |
| The same node's resident memory | 2.56 | 1.75 |

The last two rows are one run each, and also have [the slabs](../memory-by-size.md) and the queues for eviction.

**What is left.** A changed row still pins the other buckets of its page, which its checkpoint must write again. A budget under 290 MiB can still be passed by half.

**Tests.** `cold_rewrites_that_outrun_the_checkpoints_are_held_before_the_cache_doubles` and `so_they_are_though_every_version_is_held_during_each_checkpoint`.

**The test of what is left** is `cold_rewrites_keep_within_a_small_budget`.
