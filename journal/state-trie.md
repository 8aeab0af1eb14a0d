# The state trie

**Current.**

After signatures, this is where a replica's CPU goes: each block reads and writes thousands of rows and then needs a
root. The aim was 2 µs a write, hashing included, and 1 µs a get. **Both were missed**: a write takes 2.4 to 3.1 and a
get 1.4 to 1.8.

Figures are microseconds from `cargo run --release -p tess-state --example figures -- blocks`, on a 32-core Xeon VM
shared with other builds, three runs or more. The state is 2 million rows (250 MB) in 5,000 cells. A block has 6,000
gets, 4,000 writes and 200 witnesses; a tenth go to one cell and the rest follow Zipf. Rows within a cell are drawn
evenly, so most operations touch a leaf that is in no cache. This is one process; 104 that share a cache will do worse.

## Why our own

Earlier prototypes put a crit-bit trie with arena nodes at 2.8 to 3.6 a write, and the same with `Arc` nodes at 7 to
10. The libraries ran from 6 (`commonware-storage`) to 56 (`nomt`), and lacked key order or range proofs, which reads
and streams are made of.

## What a branch's hash covers

Only reasoned about. To prove that a range is complete, a verifier must know what a pruned subtree could hold.

- Hash the branch's whole prefix: two compressions a branch, and longer witnesses.
- Hash neither, and show the neighbours on each side of a range: up to two more paths.
- **Hash only the bit position**, and take the prefix from any key shown below. The position goes in BLAKE3's key, so a
  branch is one compression. A proof of absence must then reach a leaf, which might be 50 KiB of someone's ballast, so a
  large value is hashed by itself and can be withheld.

## Hashing one at a time, or sixteen

Both were built and run side by side. The first is in `521b578`.

| | commit and release, a write | whole write |
|---|---|---|
| `blake3::keyed_hash` on each node | 3.5 to 3.7 | 5.3 to 5.6 |
| sixteen at a time | 1.55 to 1.6 | 3.3 |

Branches at one position share a key and cannot depend on each other, so sorting by position gives both the batches and
their order. Buckets are padded to whole blocks to batch by length. The price is a routine of the `blake3` crate that is
public but undocumented. Verifiers use the documented one, so any test that checks a witness would see them disagree.

## The size of a bucket

We expected smaller buckets to be quicker, with less to copy and hash. With batched hashing they are not: each halving
adds a level, and a level is a cache miss.

| Bucket bytes | get | write | witness bytes | memory, MB |
|---|---|---|---|---|
| 254 | 2.0 to 2.5 | 3.8 to 4.6 | 908 | 743 |
| 510 | 1.7 to 1.8 | 3.3 to 3.5 | 1,076 | 450 |
| **1,022** | 1.4 to 1.6 | 2.9 to 3.3 | 1,469 | 347 |

Larger ones would pass one BLAKE3 chunk. Checking a witness took 4.1 to 4.6 at every size; making one takes about 3.

## Freeing old versions

The plan was to note each node's birth and death, which frees without touching the nodes again. We count holders
instead, and did not build the other: eviction, and a download that borrows subtrees from several tries, both share
nodes in ways that have no one birth or death. Counting is as precise, and freeing was about 12% of the profile.

## Smaller things

- Touching all of a bucket's cache lines before searching it: gets from 1.53 to 1.62, down to 1.39 to 1.58.
- Keeping the part of the last path that the next key shares: about 0.15 off a put that follows a get of its key, which
  is near the noise (1.06 to 1.83 before, 0.99 to 1.32 after).
- Huge pages matter more than either. With mimalloc's turned off, a get took 2.0 to 2.8 and a write 3.6 to 5.9.

## What limits it

Nearly half of the profile is the descent, waiting on one cache miss after another; hashing is 6%. The next step is to
descend for many keys at once where a block knows them ahead, as it does its nonces. That has not been tried.
