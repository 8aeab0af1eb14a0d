# Signatures without AVX-512 IFMA

**Current.**

**The problem.** Many rented hosts lack those instructions. There a signature took 20 µs in a batch, where it takes 4 with them, and at `onsale --scale 0.6` Ed25519 had 5.9 of a machine's 32 cores.

## The roofline

A call with a new pass has three points to decompress, each by 254 squarings and 20 products, and about 64 additions of 7 products. With AVX2 a product is 100 multiplications and 140 other instructions for four lanes, and a squaring
55 and 100. That is 60,000 vector instructions a call, or 15,000 cycles at four a cycle. Hashes and scalars add some 5,000, by our estimate. So the floor is about **6.5 µs a call** at 3 GHz, or 4.3 for a lone signature. We were at 4.5 times that.

`ed25519-zebra` decompresses one point at a time in scalar code, which was about half of its time. Its additions put one point's four coordinates in a vector, and shuffle between the steps.

| Option | |
|---|---|
| The author sends each point's x | Saves the checkers' decompression, for 96 bytes more on a call of 213. [Built later](coordinates.md) |
| Check only a sample of the passes | A liar could then let some callers in without one. Not built |
| Halve the keys' scalars by lattice reduction | 48 additions in place of 64, less the reduction itself. Not built |
| Products by floating-point FMA | On paper a quarter fewer instructions, if rounding is controlled. Not built |
| **Four independent points in the four lanes, at every step** | Chosen. We found no library that does it, so it was 500 lines of our own, with one `unsafe` call. It now has about 1,000, and three |

The lanes take four *digits* of one scalar, and not four points. So their buckets never collide, and adding the buckets up is vectorised too.

## What it gains

2aa230a9 and 35b4538d ran `cargo bench -p tess-crypto` in turn on a separate EPYC VM without IFMA, three times and twice. These are µs a signature, each with its own key.

| Batch of | 6 | 16 | 64 | 256 | 1,024 |
|---|---|---|---|---|---|
| zebra | 27.2 to 27.8 | 24.0 to 24.6 | 22.7 to 23.6 | 20.3 to 21.8 | 19.0 to 20.1 |
| ours | 28.5, 29.1 | 24.4, 24.8 | 15.2, 15.4 | **11.3, 11.5** | **9.4, 10.1** |

That is still 2.2 times the floor. The compiled product has just the multiplications and additions that we counted, and 95 moves beside them, since 16 registers do not hold its operands.

**We had hoped to use it for every size.** But 253 doublings and the buckets cost the same for any batch, and with 12 terms it took twice as long as `curve25519-dalek`. So that evaluates equations of under 36 terms.

**Own cryptography is a risk,** since two replicas that disagree on a signature fork. The code handles no secret and has no special cases. Its tests compare the field with big integers at the largest limbs that it allows,
decompression with `curve25519-dalek` on every encoding near 0 and p, and sums at every width of digit. The ZIP-215 cases run through it too.

## A sum without buckets

Version 19 has another sum. We first counted every check in a sale of two subnets at 3,750 calls a second each, on a busy Zen 4 VM with IFMA switched off.

| Who checks | Nodes for each call | Calls at once, mostly | µs for each | µs for a call on each node |
|---|---|---|---|---|
| the author | 1.1 | 16 to 256 | 29 | 2.5 |
| its peers | 4.4 | 128 to 512 | 24 | 8.1 |

So repeats are only a tenth above the floor of five, and the batches are large. 83% of the passes were new to their checker. The time is in the arithmetic.

**The field is at its limit.** A product of four lanes has 250 instructions that compute, and took 30 ns where 200 vector additions took 30. On paper, Karatsuba, nine limbs and floating point all come within a tenth of that count.
So only fewer products help.

| Change | Why |
|---|---|
| Sort each window's points by their digits, and keep one running total | A bucket then costs one addition and not two, and a point's addition neither loads nor stores one |
| Cut the scalars' upper halves into their own windows | Only a third of the terms have them. With the row above, a call among 130 takes 97 additions and not 120, and among 400 it takes 77 and not 90 |
| Double the final point with its four coordinates in the lanes | A third of the instructions, for 224 doublings |
| Decompress eight points at a time | A squaring took 15 to 22 ns in place of 19 to 24 |
| Reduce the sums of scalars once, and join keys without a tree | Three reductions for a signature at most, in place of seven |
| Each thread keeps its lists | The verifiers had touched 2 MB of fresh pages a second |

These are µs for a call with a new pass, with the two versions in turn in one process. The ranges are of five runs, and the ratio moved between 0.7 and 0.98 from one process to the next, and was once 1.14, for no reason that we found.

| Calls | 16 | 40 | 128 | 400 | 1,000 |
|---|---|---|---|---|---|
| before | 31 to 56 | 24 to 44 | 25 to 35 | 16 to 28 | 14 to 26 |
| after | 24 to 35 | 18 to 28 | 22 to 26 | 13 to 20 | 12 to 18 |

With each build on half of the nodes of that sale, the verifiers took **7.5 µs for a call in place of 9.1**. With IFMA they took 7.5 and 7.7. The changes were not measured apart.

**We again hoped to use it for every size,** and again `curve25519-dalek` won below 22 terms. Straus's method in four lanes would on paper only tie with that.

Reasoned about, and not built:

- *Coefficients of 64 secret bits.* A fifth fewer additions, but a forgery's chance would rise from 2^-127 to 2^-64.
- *Sparse coefficients,* with 13 digits among 32 windows in place of 16. About 4% of a check.
- *Remembering the passes of batches that others have checked.* About 0.3 µs at most, less a cache miss on all 13 nodes.

## One signature at a time

| µs, the least of 200 tries on a busy Zen 5 | With IFMA | With it masked |
|---|---|---|
| signing, by `commonware` | 8.9 | 20.3 |
| **signing, by AWS-LC** | 8.5 | 8.5 |

AWS-LC was already in the program, for TLS. By arithmetic that saves the driver 0.7 cores at the launch's rate on such a host. Single checks there took 49 µs in `commonware`'s portable code, and now go to zebra.

## What else a call and a read cost

`onsale --subnets 2 --scale 0.25 --cell-kib 1` at 2aa230a9, on a busy machine with IFMA, gave the verifiers 4.3 µs for a call on a replica and the clients' thread 3.8, of which a third was the kernel. The driver took 71 µs for a call and its two reads.
Beyond the signatures, both profiles are flat. We reckoned these from them, and built none:

| | Of all CPU |
|---|---|
| A range's keys inline, which changes a public type | 1.3% |
| Touching a block's entries in the index of outcomes and the counts of callers before using them | 0.6% |
| The client remembers the hashes of branches near the root | 0.4% |

A call is [still 213 bytes](cheaper-passes.md#bytes), and the hot seat map [still 6.4 KB](fuller-frames.md#the-hot-seat-map).
