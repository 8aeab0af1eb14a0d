# Reading cold state in batches

**Current.**

## The problem

A cold node spent 200 µs of a call's 451 on dry runs and 56 on cold proofs, over half of it in the kernel. [Each had a pool of 32 threads](cold-reads.md), with one read at the disk for each thread.
Every read cost two switches of thread, and brought whole pages of 4 KiB for a record of 0.8 to 2 KB.

## How to read

`cargo bench --workspace --bench reads` reads 1,600 bytes at random places of a cold file of 1 GiB. These are the ranges of six runs, on four cores of a busy machine with a shared disk. The CPU includes dropping the pages again.

| Way | Reads a second | CPU µs | Bytes from the device |
|---|---|---|---|
| one after another | 7,000 to 12,000 | 30 to 45 | 5,450 |
| 32 threads | 76,000 to 109,000 | 15 to 23 | 5,450 |
| `fadvise` for 128, and then `pread` for each | 66,000 to 118,000 | 8 to 11 | 5,450 |
| io_uring, through the page cache (three runs) | 45,000 to 94,000 | 9.5 to 11.4 | 5,450 |
| io_uring with `O_DIRECT` (three runs) | 71,000 to 100,000 | 3.1 to 4.3 | 2,110 |
| **the same, after `cachestat` and with a copy** (three runs) | 83,000 to 92,000 | **4.0 to 4.8** | **2,110** |

- Our first version used io_uring through the page cache, and **gained nothing over two plain system calls.** The cost is in the cache's pages, and not in the calls.
- So the fallback, where io_uring or `O_DIRECT` is refused, is `fadvise` and `pread`. We had planned threads for that, which take twice the CPU.
- Direct reads alone would take the page cache from a machine that has memory to spare, and from tests whose 13 nodes share a disk. `cachestat` tells for under 1 µs whether the bytes are there, and those are read plainly.
  Before Linux 6.5 every batched read is direct. A page that only batches read never enters the cache, so after a reboot the spare memory fills only with what is written.
- The crate `io-uring` is tokio's, and has no runtime. Its one unsafe call is in `disk/src/ring.rs`, beside buffers that the same function owns. The safe wrappers each bring an executor.

## How to wait

A handler's next key can depend on its last value, so a dry run cannot list its reads beforehand.

| Option | Verdict |
|---|---|
| A stack for each dry run, which yields at a read | Each handler runs once. But Wasmtime must then be asynchronous in every sandbox, and a reader of the trie would hold its pin across the yield. Not built |
| The state takes a list of keys | It does nothing for a proof of a range, or for a handler's second key. Not built |
| **A read notes what it lacks and fails, and its task is run again** | Chosen. `tess_disk::Deferred` knows only files and offsets, so dry runs and proofs share it, and it outlived the layout that it was written for |

A handler that misses is given "no such row" and goes on, so one run finds all keys that do not depend on each other. Missed keys are looked up by themselves until all have come, and only then does a handler run again.
The gas is shared by all runs of a task, and was doubled for that. After 12 runs a task waits for its reads on a thread of its own, since a long chain would otherwise cost the square of its length.
