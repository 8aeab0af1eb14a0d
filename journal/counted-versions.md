# Versions of the state as counted handles

**Partly replaced:** the lock behind the handles is now [reading beside execution](concurrent-versions.md), and the worker's lists are now [handles on old states](old-states.md).

## The problem

Every read of the state took `&mut State` and a height, so blocks, proofs, stream slices and snapshot pieces took turns on one
lock. Who kept a version was spread over four lists in the state worker (recent, pinned, leased, and retained for readers), and
each release had to consult all four.

## The choice

A commit returns a `Version`: a handle that any thread may read, and that keeps its trie until the last clone is dropped.

| Option | Why not |
|---|---|
| Keep releasing by height, with one table of reasons | The prover would still have to tell the worker what it retains, so it needs the worker's lock. |
| Free the nodes in the handle's `drop` | Freeing is about 12% of the trie's time, and would land on the thread that serves sockets. |
| **Handles, whose nodes the owner frees at its next call** | Chosen. |

A height alone does not name a version, because a roll-back or a reset lets another take its place. A handle therefore carries
its root, and never gives an answer from under another.

This step kept the lock behind the handles, so that 70 files of callers could change apart from the trie. It gains no speed by
itself. It removed the worker's list of retained heights, and `State::release`.
