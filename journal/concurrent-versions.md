# Reading the state beside execution

**Partly replaced:** the single writer is now [several forks](forks.md).

## The problem

A read changed the trie: a proof marked the nodes that it showed, a cold node was loaded in place, and any read could evict. So blocks, proofs, slices and snapshot pieces
took turns on one lock. Three rules existed only for that: K5 shared the lock between the prover and the state worker, half of J13 made a source rest between blocks so
that it could serve pieces, and J3 pauses a replay for a download. One cold read held up all of them, which capped a node at the disk's serial rate ([cold reads](cold-reads.md)).

## The options

| | Verdict |
|---|---|
| `Arc` for each node | Measured before: 7 to 10 µs a write, against 3 ([the trie](state-trie.md)). |
| Any thread loads a cold node and publishes it by compare-and-swap | The starting design; not built. Loading a branch adds two stubs, so every reader would need a free list, the counts of holders and of memory would become atomic, and a checkpoint's moving of records would race with loads. |
| `crossbeam-epoch` to free evicted nodes | Not built. Its collector is global and frees at times that depend on other threads. The order in which slots are used again decides what is evicted, so one seed of the simulator would no longer give one history. |
| **One writer. A reader loads for itself, and offers what it loaded** | Chosen. Counting, eviction, checkpoints and downloads stay single-threaded and nearly unchanged. |

## How it works

- Nodes are in chunks that never move (`slots.rs`, which has all the `unsafe` code). A node's children, or its leaf's address, are one atomic word, and zero means cold. Its hash and kind never change while a version has it.
- A reader copies each node that it opens into a small trie of its own (`view.rs`), and marks that. So an eviction in the middle of a proof changes nothing under it.
- A cold node keeps the place of its record. A reader goes on from there on the disk, checks each record against its hash, and posts the records to the owner, which takes them in before its next read or write.
- Evicted memory is freed by eras. A reader clones one `Arc` under a lock, which also gives it the open files. The owner swaps that `Arc` after every 64 KiB of evictions, and frees them once the old one is unique. With one thread that is at once.
- A record can move to a file that a reader's era lacks. A read that fails is therefore repeated if the files have changed meanwhile, and only otherwise counts as damage.

## Testing it

Loom would need a second build of `slots.rs`, and Miri was not at hand, so it ran under ThreadSanitizer, with the standard library's source:

    RUSTFLAGS=-Zsanitizer=thread cargo +nightly test -Zbuild-std --target x86_64-unknown-linux-gnu -p tess-state --test state versions::

We used 1.95 with `RUSTC_BOOTSTRAP=1`. Four threads prove, scan and serve pieces of old versions there, while the owner writes, saves and evicts under a budget of 64 KiB. It reports nothing.
As a control we freed retired nodes without waiting for their era, and it reported 13 races. CI does not run it.

## What it cost

The first version made one thread slower. In three runs each of `figures blocks` on a quiet machine, a write took 1.68 to 2.12 µs against 1.26 to 1.79. The owner found each node through the table's atomic
pointers, which the compiler must load again at every use. With a plain copy of those, `perf` gave the same samples as before for descending (10,539 against 10,664), freeing (1,138 and 1,140), copying paths (947 and 897)
and hashing (1,048 and 1,053), side by side on a busy machine. A witness of one row still costs more, about 2.3 µs against 1.7, since the reader copies its path.

## What it gained

- K5's lock and its 100 lines of handing over are gone, and so is J13's rest for pieces. Slices and pieces have a worker each.
- In the simulator, a node that returns beside a busy writer serves within 10 s. That test had been expected to fail ([bug 149](bugs/bug-149-behind-a-busy-subnet.md)).
- A retained height outlasts a reset of the state ([bug 210](bugs/bug-210-damage-drops-retained-heights.md)).
- The quicker downloads uncovered [bug 290](bugs/bug-290-slowed-node-never-fetches.md).

## What is left

- **Taking in a snapshot, and encoding a checkpoint, still run between blocks,** since both change the owner's accounts of nodes. So J3's pause stays.
- There is still one writer. Groups of cells that run side by side could each copy on write into a trie of their own, as a reader does, and the commit would move those nodes into the table. That needs buckets which never hold two cells' keys, and so changes every root.
- While the owner is idle it takes nothing in, and readers load the same records again. It runs at least once a second. Offers beyond 32 MiB are dropped.
